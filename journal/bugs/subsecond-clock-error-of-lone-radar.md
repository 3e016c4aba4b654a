# A lone radar with a small clock error calls old data fresh (open)

**Found by** the fault search, as seed 930024.

**Symptom.** A radar restarts out of contact while its clock is 400 ms ahead. Long after the clock is right, its partial pictures
fail `not_fresh` and `wrong_age`. With aircraft, an error of either sign gives missing targets, doubles and wrong velocities.

**Cause.** Its only source of time is the wall clock at its start, and `follow_neighbours` holds that time through later steps.
So each cycle starts 400 ms early, and is predicted from the list of the cycle before.

**Tried and rejected.** An unconfirmed node without neighbours followed each step of its wall clock of 0.2 to 2 s. That moves the
wrong answer to a radar whose clock is right at the restart and steps afterwards. Failing seeds of 12, with ships / aircraft:

| clock | holding the time | following the step |
|---|---|---|
| 400 ms ahead at the restart, then right | 12 / 12 | 0 / 0 |
| 400 ms behind at the restart, then right | 0 / 12 | 0 / 0 |
| right at the restart, then 400 ms ahead | 0 / 0 | 12 / 12 |
| right at the restart, then 400 ms behind | 0 / 0 | 0 / 12 |

The node sees the same step in the first and last rows, and in the middle two. Telling them apart needs a second source of time.
A stored offset to the monotonic clock would be one after a restart of the process, but not after a reboot. It was not tried.

**Tests.** `subsecond_clock_error::`, expected failures.
