# An error of 260 m moved the other radars too, without an alarm

**Found by** a sweep over the size of the error.

**Cause.** Such a radar still associates, so the bias solver took the error. Its normal prior explained it by a shift of all three
radars and a common rotation of 0.7°.

| prior | mean error of a track |
|---|---|
| Huber at 2 or 3 sigmas | 65 m, 86 m |
| None for a radar above 1.5 times the median | 126 m: the rotation hides the outlier |
| **Solve again without the prior of each of the 4 largest, and take a clear winner** | under 40 m; the others' estimates are within 3 m of 0 |

An estimate over 2.5° or 200 m raises the alarm.

**Test.** `an_error_that_the_bias_solver_absorbs_raises_an_alarm_and_moves_no_other_radar`.

**Cost.** Four more solutions while one radar's position stands out.

**Still open.** Two radars alone share such an error, since nothing tells which has it. Tracks are off for the cycles that the
solver needs, and for longer if few targets are shared.
With 7 radars and 400 m, every promise holds in 1 of 8 simulated runs
from the start and in 3 of 8 after a sudden fault, against 1 and 2 before. The expected failure is
`a_small_sudden_misalignment_displaces_no_shared_track`.
