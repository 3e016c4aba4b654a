# Association in crowds: who repairs what

The mechanism of this entry is gone. [association-protocol.md](association-protocol.md) and [association-model.md](association-model.md) have what replaced it.

This is the first design, in which heads repaired pairs of groups.
[reviews-and-anchors.md](reviews-and-anchors.md) has replaced it.

## Problem

The corridor has 87 surface targets per km², 7 to 20 radars on each, and regions of 2 km². The first
version followed the plan: a wide gate (chi-square 45), optimal assignment, repairs at the heads,
and pairwise merges at the root. On `reference` it met accuracy (0.43) and purity (0.004), but had
327 doubles in 50 cycles. Listing the true target of every source showed that nearly all began at
the edge between two heads.

## How it was measured

Unless stated, the numbers come from a throwaway loop without a radio: the scenario's sensors, one
head for 12 radars (regions cut by a k-d tree), 0.5% of reports lost, and an approximation of the
checker. "Corridor" is the surface corridor alone with 32 radars and 26 heads, started 3 cycles
late so that only 7 cycles of warm-up remain. "Bad" counts the seeds with any violation.

## Changes, in order

| change | before | after |
|---|---|---|
| Dissolve a surplus track along chains of neighbours, and lower the conflict gate from 150 to 60 | 327 doubles in 50 cycles (seed 1) | 29 in 30 cycles; 35 and 6 on seeds 2 and 3 |
| Refer doubtful sources to the root, and keep the more precise of two conflicting parts | 29, 35, 6 doubles; 14 missing | 0, 3, 0 doubles; 0 missing |
| Gate of 14 for a new source with several tracks nearby (16 and 20 did as well; 16 is used) | corridor: 11 of 24 bad | 4 of 24 |
| Move the sources of a minor track to its large neighbour; withhold a label after two disputes | 7 of 48 | 3 of 48 |
| Protect a moved source only against the source that it displaced | 3 of 48 | 2 of 48 |
| Refer a member with a residual over 24 also if its group has no neighbour, with a stricter rule for breaks | 3 of 64 | 2 of 64 |
| Price a chain with the errors of its own radar | 3 of 64 | 3 of 64; written for a case seen on `reference` seed 13 |

Why the edges were the cause:

- A head sees a vacancy wherever noise has sent a member to the next head. With a wide gate the
  assignment prefers more pairs, so it shifted a whole row of sources to fill one false vacancy.
  Sources ended up 800 m from their track.
- A head that sees one wrong member of a label takes it for the whole track. It then moved right
  members to it, and evicted right members that it saw in the minority.
- A surplus track shares a radar with each neighbour, so no merge of two tracks removes it.

Referrals raise the root's input by about 0.005 tracks per target (1.027 to 1.033).

## What failed

| attempt | result |
|---|---|
| Lower hysteresis in the first cycles (6 instead of 18) | 8 of 24 bad against 9: no gain |
| Evidence weight 0.3 instead of 0.1 | 9 of 24 against 9 |
| A narrow gate at the root during a cold start | 4 of 24 against 4 |
| Longer chains (cost 80, doubled covariance) | 7 of 24 against 4: real tracks were dissolved |
| Referring every source that a minor group contests | root input 1.18 against 1.14 in the corridor, no fewer violations |
| Completing an accepted exchange with every slot that gains anything | corridor 6 of 96 against 6; more missing targets on Solent (766 against 490) |
| Refusing every merge into a track whose source had just ended | doubles, where the ended source had been the wrong one |

## Indistinguishable targets

The checker keeps last cycle's pair while the track lists any source of the target. Among three or
more targets within about 2 sigma, each exchange of sources can remove the last source of a kept
target. The other pairs then block a complete matching, although the picture has the right number of
tracks in the right places. My guess was that more accumulated evidence would cure this by making
tracks pure. It does the opposite. On the Solent replay (24 radars, 300 cycles, 48 seeds):

| exchanges at the head | bad seeds | missing | impure share |
|---|---|---|---|
| With evidence, weight 0.3 | 42 | 2,899 | 0.20 |
| With evidence, weight 0.1 | 43 | 2,532 | 0.21 |
| Without evidence | 30 | 2,081 | 0.24 |
| Only between groups 3 sigma apart | 15 | 555 | 0.24 |
| **Only between groups 4 sigma apart** | 11 | 456 | 0.27 |
| Only 5 sigma apart, without evidence | 11 | 504 | 0.29 |
| None | 15 | 995 | 0.30 |

The 4 sigma rule also cuts ambiguous ID changes in the corridor from 75 to 17, and raises its early
impure share from 0.037 to 0.056. No setting reaches zero: a track also loses a source when the
radar breaks it or sails away.

## Cold start

The first `up reference` never formed: 160,000 new tracks made one search of the root take 25 s, and
the leader was deposed. Its radius came from the largest variance of any track. An index with one
level for each class of variance, binding in batches of 2,000 sources as they arrive, and
maintenance in steps brought the longest call to 64 ms in simulation.

A start on partial data is much worse than a late one. When one overloaded head took the corridor
first, 13% of all tracks were mixed and 1,446 doubles followed. With regions cut before the first
reports, 2.8% are mixed and the picture forms in cycle 2.

On `narrowband` the root gets partial data for ten cycles, and its own repairs made things worse:
it took a missing source for a vacancy. It now compares each radar's bound sources with the track
count that the radar reports. From `simulate narrowband`, 25 cycles:

| while over 3% of a radar's tracks are unbound | doubles | missing | formed in cycle |
|---|---|---|---|
| No special rule | 1,732 | 274 | 15 |
| Its vacancies are no evidence | 240 | 50 | 8 |
| **Also a merge gate of 10** | 79 | 18 | 7 |
| Also a merge gate of 6 | 176 | 25 | 8 |

## Where it stood

From `simulate` with the real checker, on commits near the last one, with shortened runs:

| scenario | seeds without a violation | violations in the others |
|---|---|---|
| `small`, 60 cycles | 8 of 8 | |
| `surge`, 60 cycles | 5 of 5 | |
| `reference`, 40 to 50 cycles | 4 of 10 | 1 to 15, of 600,000 checks or more |
| `biased`, 50 to 60 cycles | 4 of 6 | 2 to 5 |

The causes, by frequency: kept pairs among close targets in the corridor; a surplus track that
outlives the warm-up; and clutter that merges with other clutter or swaps with a passing boat.

Those runs preceded the referral of misfits in groups without neighbours. A wrong source 7 to 9 sigma
away was too near for eviction, and its own track too far to be a neighbour, so nothing examined it.
Afterwards, 7 of 8 runs of 22 cycles held, on seeds that had all failed before (seven of `reference`,
one of `storm`). Two of those seeds had failed only after cycle 22. The eighth had kept pairs.
The Solent replay held on 7 of 8 seeds, and the eighth had 855 violations.

Closing a cycle of 20,000 tracks takes about 6 ms on a loaded machine: 1.5 ms for claims, 1.2 ms for
referrals, and 3.5 ms to copy the tracks into the picture. A picture that is built ahead and patched
would remove most of the last term. It was not tried.

## Deferring crowds until the bias is known (no gain)

`surge` held `exactly_once` on 20 of 20 seeds and `reference` on 12, and five of those eight failures began in the first cycle after the warm-up. In `surge` the corridor fills after the biases have converged, so the guess was that association under the wide starting sigmas makes the mixed tracks.

Heads withheld every new track with a neighbour within 300 m for one cycle, and the root solved for the biases at 850 ms so that the next cycle could use them. Seeds 201 to 220, simulated:

| seeds that break `exactly_once` | before | with deferral |
|---|---|---|
| `reference`, 30 cycles | 5 | 6 |
| `storm`, 24 cycles | 6 | 7 |
| `small` | 4 | 3 |

`impure_share` fell by about a tenth, and the picture formed a cycle later. It was removed. The other difference of `surge` is untested: its targets appear over 15 cycles, each among neighbours that already have IDs.
