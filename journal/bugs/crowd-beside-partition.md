# A partition doubles ships at the edge of a crowd (open)

**Found by** a sweep of `tour`: 6 of the seeds 960000 to 960026 exceed the allowance of ambiguous cases. They count since each promise
of a partition has [its own allowance](checker-excuses-and-misreadings.md), which is 3 to 6 cases here. One double adds two in each cycle.

**Cause.** One radar of the partition reaches a lane whose tracks are stale, at the limit of its range. Of nine traced cases:

| cases | cause |
|---|---|
| 4 | The source scores under 0 with its stale track, and gets a new one. The prior counts tracked neighbours as untracked targets. |
| 4 | A neighbour's stale track fits better, by 1 to 3 nats. Its prediction is then overwritten, so the choice is never tested again. |
| 1 | The leader bound the source wrongly in the last cycle before the partition. The stale sources stay with it, and block its move. |

**What failed.** A bonus of 2 nats for a stale track with three live sources passed 21 of the 27 seeds instead of 18. But it broke
seed 960017, and raised the cases of 960016 from 12 to 32. It was chosen on those seeds, and is not kept. A fix has to keep the
stale sources as an element of their own while the resumption is tentative.

**Test.** `crowd_beside_partition::ambiguous_targets`, an expected failure.
