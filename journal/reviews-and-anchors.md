# Reviews and anchors: identity in a crowd

The mechanism of this entry is gone. [association-protocol.md](association-protocol.md) and [association-model.md](association-model.md) have what replaced it.

## Problem

With repairs at the heads ([association-in-crowds.md](association-in-crowds.md)), `exactly_once` broke
on about half of the full-size seeds. A throwaway diagnostic printed, for each violation, the sources of
the involved tracks cycle by cycle, with their true targets and the checker's pair. One letter is the
true target of one radar's source:

```
track  step  pair  sources
14275     2     b  bababababbbaaa   mixed at the start, and paired with b
14275    29     b  baaaaaaaaaaaaa   a repair makes it a's track, but one b is left
16549    29     a  abbbbbbbbbbbbb
16549    34     -  .bbbbbbbbbbbbb   its last a breaks: a is missing, and b has a double
```

Of the 22 cases on 40 seeds of `reference` (70 cycles), 18 had a track paired with a target that was,
or became, its minority. In 3, a wrong source held a radar's place in a track, and the right one stayed
a track of its own. One was a surplus track. So the fault was real: **IDs drifted from one target to another**, and
the checker noticed only when the last source of the old target left.

## Decision

1. **The ID follows one local track**, the anchor, until the other sources are decided. One radar never
   confuses two targets, so a repair cannot pass the ID on. The first picture of the track lists only
   the anchor, which makes its first pair the same under any tie-break.
2. **Only the root repairs**, from samples of single sources that it asks for in the idle half of the
   cycle. It sees whole crowds, so the rules for the edges of regions, the pairwise exchanges, and the
   withholding of labels are gone.

Considered and not built:

| option | why not |
|---|---|
| Joint repair at the heads | Noise splits a crowd at the edge of a region between two heads, which caused most faults of the first design. |
| Joint repair with the ID going to the majority | A crowd mixed half and half has no majority, and the break of one source still parts a wrong pair. |
| A filtered residual for each source instead of its samples | It is relative to the track, and void after each regrouping. |

## Results

`simulate`, seeds that break `exactly_once`, `stable_ids` or `no_silent_drop`. Other work changed the
radio and the clustering between the columns, and seeds are chaotic, so small differences are noise.

| scenario | first design | last measurement |
|---|---|---|
| `reference` | 18 of 40, in 70 cycles | 0 of the same 40, in 120 cycles; 0 of 30 new seeds, in 30 cycles |
| `storm` | 20 of 40, in 60 cycles | 0 of 40 new seeds, in 40 cycles. One revision earlier 2 of 40, and before that 0 of 40 in 100 cycles |
| `biased`, 70 cycles | 21 of 40 | 2 of the same 40 |
| `small` | 8 of 80 | 0 of 120 |
| Solent replay | 6 of 20 | 0 of 80 |
| `surge` | 0 of 20 | 0 of 8, in 70 cycles, some revisions earlier |
| the corridor at twice its density, 20 cycles | | 1 of 10 |
| `scale`, 14 cycles | | 3 of 9 |
| `narrowband`, 15 cycles | | 18 of 20 |
| 5,000 radars, one seed, 14 cycles | 27 violations in 30 cycles | 59 violations |

On those 40 seeds of `reference`, `impure_share` is at most 0.0019 (it was 0.004 to 0.006 in 70 cycles),
`accuracy_ratio` at most 0.497, and the picture forms by cycle 3. IDs change at most 0.02 times a
target-hour in the corridor, and never outside. On `biased`, `accuracy_ratio` is 0.26 at worst.
One run of `up reference`, 50 cycles on a saturated host, broke none of the three promises.

## What each change gained

| change | before | after |
|---|---|---|
| Anchors, with everything else in place | Solent 69 of 80, `small` 6 of 80 | 0 of 80, 1 of 80 |
| Neighbours share an anchor radar, and a track that lacks it waits one picture; incomplete tracks go first | Solent 3 of 80, `storm` 7 of 40 | 1 of 160, 1 of 40 |
| Crowds of at most 150 tracks in place of one problem | longest step 141 ms | 15 ms, on a loaded machine |
| A radar learns its targets' turn rate, resumption allows for a hard turn, and chains without samples | audit scenario `air-formations` 20 of 20, `harbour-restarts` 18 of 20 | 2 of 20, 9 of 20 |
| Probable doubles are sampled while the network forms | `narrowband` seed 310: 46 violations | 16 |
| The narrow gate at a head wherever over 3 groups are near; small tracks with a misfit go first | `narrowband` 20 of 20, `scale` 8 of 10 | 18 of 20, 5 of 10 |
| The sample limit follows the radio rate | 5,000 radars: 2,380 violations | 59 |
| Clutter of two radars needs a gate of 6 where a third sees nothing | audit scenario `arctic-slow-scans` 12 of 20 | 1 of 5, and 2 of 5 others in 58 cycles |

From cycle 20 on, `reference` samples 1,200 to 2,200 sources in most cycles, and about 5,000 in every
fourth.

## What failed

| attempt | result |
|---|---|
| No repair without samples | `narrowband` had 65 to 145 doubles, against 0 to 7 with the first design: its radios deliver no samples before cycle 9. The chains came back as a fallback. |
| Chains at their full cost limit from the first cycle | With the wide starting sigmas they put sources 250 m from their targets. The limit now grows over three cycles. |
| Chains that displace anchors | The ID followed the misplaced anchor to a target 200 m away. |
| Twice the samples instead of chains | The corridor at twice its density: 5 of 20 seeds, against 4 of 20 with chains. |
| A new anchor outvotes an old track without one | A restarted source took the ID of a track that was 40 cycles old. Decided tracks now claim first. |
| The data of a regrouped track taken from its samples | `wrong_age` on 5 of 39 `biased` seeds, where the samples were older than the data that clients had seen. |
| No record of a break for any young source | Neighbours' anchors filled the vacancies: 2 of 40 `storm` seeds. |
| Holding probable doubles for 6 pictures while the network forms | Doubles became `source_unlisted` on `narrowband`. |

## Still open

- A cold start on partial data (`narrowband`, `scale`) leaves fragments that reviews remove one to three
  cycles after the warm-up. The first design did better on `narrowband`, because a head's samples cost
  no airtime.
- The corridor at four times its density starts with 1,700 surplus tracks, and had doubles until
  cycle 19. That was measured before the chains came back.
- `biased` seed 236: a radar entered a crowd, and its source of one boat took the place of the next
  boat's for 5 cycles.
- Clutter, breaks and reboots are in [clutter-and-restarts.md](clutter-and-restarts.md).
- A new leader has no anchors.
- A review costs about 4 µs a sample. No attempt was made to lower that.
