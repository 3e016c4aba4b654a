# Passing an ID on, or stating the doubt

## The problem

The first source that reached a stale track took its ID and overwrote its prediction, so the choice was never tested
again. The checker sees little of this, since it cannot blame an ID whose sources have all ended. Counted from the true
targets, 92 of 9,230 resumptions of `harbour-restarts` went to another boat. Each rule that had been added against
one such case (`begins_outside_break`, rivals, a second assignment of ended tracks) caused the opposite error elsewhere.

## The design

The associator forms tracks of current data only; a stale track still attracts sources, and is then taken out again.
One assignment then matches whole new tracks with stale ones. The log odds of a pair are the best total with it, less
the best total without it, so rivals on both sides count. Loopy belief propagation was rejected on paper: on two boats
and two tracks with high scores, the commonest case, it converges to certainty.

## Calibration

Wrong / right pairs by their log odds in the third cycle, before `HELD_TARGET_ODDS` was added:

| scenario, and the best alternative | −3 | −1.5 | 0 | 0.75 | 1.5 | 3 | 5 |
|---|---|---|---|---|---|---|---|
| `crowd_beside_partition`, another track | 73/6 | 40/20 | 14/17 | 6/15 | 6/54 | 2/74 | 0/80 |
| `stale_ships`, a newcomer | 2/0 | 1/8 | 0/15 | 1/40 | 0/220 | 0/355 | 0/1037 |
| `long_partition`, a newcomer, over 300 m off | 50/18 | 15/48 | 3/22 | 0/16 | 0/33 | 0/46 | 0/25 |

Odds against another track are calibrated. Odds against a newcomer were about 1.5 nats too low, since the radars of a
stale track have seen its neighbours too. The last row would allow merges beyond 300 m, but only because newcomers are
rare in that scenario, so such a pair stays a hint.

## What each change gained

Violations, on the seeds that chose the parameters:

| change | scenario | before | after |
|---|---|---|---|
| The assignment alone | `harbour-restarts`, 12 seeds | 49, and 73 wrong resumptions | 174, and 8 |
| | `stale_ships`, 12 seeds | 143 | 33 |
| | `crowd_beside_partition`, 24 seeds | 43 | 163 |
| An ended track whose match stays a hint ends after 5 cycles | `harbour-restarts` | 174 | 45, and 16 wrong |
| A lead counts from odds of 0, and earlier cycles add to it | `crowd_beside_partition`, 28 seeds for 24 | 163 | 47 |
| Two plots without altitude are ranked at their implied altitude | `air-raid`, 12 seeds, doubles before cycle 70 | at least 16 | 2 |
| A lead needs 2.5 nats after a long gap, and its sum decays | `stale_ships`, 32 seeds | 72, and 11 wrong | 63, and 5 |
| &nbsp; with 4, and with 6 | | | 207 and 3; 518 and 2 |
| 8 nats for a merge at once, in place of 5 | 1,000 boats whose radars reboot in two steps | 2 moved IDs | 0 |
| 4 nats for a restart after a reboot | 500 boats, a power loss of 40 s, real processes | 500 new IDs | 248 |
| Also 5 cycles for every ended track, in place of 2 after a long gap | the same | 248, without hints | 17, all with hints |

Doubt has a price in the checker's terms. A hinted double is a violation, and a wrong merge of two close ships is at
most an ambiguous case. So `crowd_beside_partition` counts worse than before, although nearly all its violations carry a hint.

## Hints between current tracks

A track names its neighbours if each of its sources could join one at a loss of under 4 nats. At first a swap counted
too, so both tracks of every close pair had a hint, and crowded scenarios exceeded the 2%. A neighbour that shares a
radar now counts only for a single source, at 8 nats. On `harsh_sensors` 0.9% of the tracks then have a hint, and so
have 33 of 41 doubles. A loss of 8 nats for every single source gave 1.6%, so it applies only beside at most one other track.

## The accuracy of mixed tracks

In the feeder's replay, 1.69% of the tracks lay over 3 `accuracy_m` off, and two thirds of those were moored boats with
a neighbour's sources. Adding the squared distance to the best rival, times its probability, gave 1.16%; all rivals
1.07%; and holding that for 10 cycles in place of 3, 0.86%. All three figures are of the one seed that CI runs.

## What failed

| attempt | result |
|---|---|
| Dissolve a whole group into its neighbours if that gains in sum | `harsh_sensors` 131 violations to 149, `harbour-restarts` 62 to 68 |
| A longer memory for settled sources (a score of 10, and at most 3 nats against it a cycle), in place of an offset for each source | `squall-line` 56 to 46, `harsh_sensors` 131 to 128 with more ambiguous cases. Only 2 of 8 traced doubles were outliers of long-bound sources, so the offset was not built |
| Confirm a source at 9 nats | 23 fewer missing targets, and 13 more doubles |
| A false merge costs 2 nats, in place of 1 | `squall-line` 56 to 86 |
| No misses count against any track in the first round of a new source | A misaligned radar in dense traffic was no longer corrected |
| Count the misses of a track that ended as evidence of clutter | The score fell so far that the pair was no hint either. It is now a condition of the merge |
| Hints only to tracks of the picture | After a reboot the old track is lost within 0 to 3 pictures, so an officer never saw the link. A hint now outlasts that end by 30 cycles |

## Still open

Most doubles of `harbour-restarts` follow the reboot of a radar with a compass error of 1°, whose first sources join
the neighbours of their boats. Most other violations are clutter that joins a ship which its radar lacks.
