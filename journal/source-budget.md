# One budget for new sources

## Problem

`narrowband` broke promises during its start on 8 of 8 seeds, and `shared-channel` on 6 of 6: moved IDs, doubles, and tracks that were too
old. On `scale`, real processes overloaded the root merge for 20 cycles, because admission knew only the rate of the root radios.

All figures are simulated, over 12 to 20 cycles. Other work moved the build, so only the rows of one table compare.

## Causes

I expected a shortage of airtime. The trace of one moved ID showed something else: the cycle had closed in the middle of a head's report,
whose rows are in the order of their radars. One radar's sources got IDs, and the other thirteen then regrouped them.

| cause | change |
|---|---|
| A track was published from a part of its sources | It waits while the radars that cover it have many unbound sources |
| A saturated radar lengthened its own period, so the sources of a target came in different cycles | Only the root merge sets the period |
| Tentative sources got no airtime until all were bound, and a reply at 930 ms came before they were chosen | They keep half of their budget, and are chosen before the reply |
| A fifth of them fit in a cycle, and those of a double waited for their turn | Those whose track lacks most radars come first |
| Their rows arrived just after the reassociation at 400 ms | It waits until 510 ms |
| A head kept its labelled tracks until its new ones were complete. The root radios idled for 250 ms, and then ran late | Labelled tracks leave first |

| `narrowband`, seeds 21, 23 and 25 | doubles | too old | moved IDs |
|---|---|---|---|
| the first three changes | 32 | 1 | 2 |
| and likely duplicates first | 2 | 12 | 0 |
| and the later reassociation | 3 | 1 | 1 |
| that, with three times as many tentative rows (**not kept**) | 3 | 9 | 3 |
| the same without likely duplicates first | 13 | 14 | 2 |
| **all changes** | 0 | 0 | 1 |

## Turns are not free

The sources of a target at the edge of a tile come in different turns, and the early ones can join a neighbour. Seeds 51 to 56 on which
every promise holds:

| initial budget | a track waits for | `reference` | `shared-channel` | `narrowband` |
|---|---|---|---|---|
| 60,000, so that all take turns | more sources than it has | 4 | not run. No moved ID on 5 other seeds | |
| 200,000 | the same | 6 | 1 | |
| **200,000** | **more than one source** | | 4 | 5 |
| 200,000 | and over a quarter of those that it has | | 6 | 3 |

So `shared-channel` wants turns and `reference` does not, and before the first burst nothing tells them apart. Only 13 of 600 radars had
seen contention by then. A budget that followed the leader's own contention was also wrong afterwards: a radio that waits for a busy receiver
looks contended, and `narrowband` then took a period of 16 and formed in cycle 12 on two of three seeds.

## What the budget follows

- **The time of the merge's jobs**, as new sources a second. The simulator charges nothing for computing, so only unit tests cover this.
  It has not been run with real processes on `scale`.
- **The mean arrival time.** With a limit of 1.2 s, `narrowband` at 1 Mbit/s formed in cycle 14 with a p99 of 1,905 ms. With 0.8 s it
  formed in cycle 19, with 907. The limit is the closing time, 0.9 s.
- **The sources that arrive**, on a saturated channel. I had assumed that lateness shows every overload. But there the reports expire
  before their heads, and what reaches the root is on time: in `overload` the period was 1 or 2 with 100,000 sources unbound.

## Result

Fresh seeds, 20 cycles, with the later changes to the mesh.

| scenario | seeds | p99, ms | violations |
|---|---|---|---|
| `narrowband` | 61 to 63 | 301, 646, 404 | 0, 31, 0 |
| `shared-channel` | 61 to 63 | 335, 449, 334 | 0, 3, 1 |
| `scale`, 13 cycles | 42 | 170 | 2 doubles in cycle 10 |

## Still open

| scenario, seed 41 | before | after |
|---|---|---|
| `narrowband` at 1 Mbit/s: formed in cycle; too old; doubles; moved IDs | 17; 1,401; 255; 25 | 13; 1,006; 76; 4 |
| `shared-narrowband`: formed in cycle; p99, ms; unlisted sources; not watching | 22; 4,907; 176,000; 207 | 26; 5,905; 103,000; 497 |

- At 1 Mbit/s a label takes three cycles, so a track is too old before its first labelled data arrives.
- On `shared-narrowband` the corridor's heads queue for up to a second. A report then overtakes its base, the root asks for full rows, and
  those keep the queue long: a row there costs 7 bytes and not 3. Keeping such a report until its base arrives was not built. One source a
  target in place of two changed nothing.
- A lower update rate was not built. It needs a base that spans cycles, and in `overload` the new sources and not the updates fill the channel.
  Introducing each target by its nearest radar first is the next thing to try.
- One radar with 20,000 false tracks, seed 31: p50 102 ms against 95, and p99 176 against 135, over all regions. The slow cycles are those
  before the first false tracks have ended, when the filter does not act yet.

## Later: the last sources of a crowd

A radar counted with its share of unbound tracks, which is small once only one tile of the corridor is left. On seeds
1001 to 1064 of `reference` (13 cycles), 4 runs moved an ID in cycles 3 to 8. With each radar counted in full from 5% of
unbound tracks on, none did, and the ambiguous cases of `stable_ids` fell from 89 to 42 (limit 0.1 for each source) and to
49 (0.3, with one duplicate in cycle 10).
