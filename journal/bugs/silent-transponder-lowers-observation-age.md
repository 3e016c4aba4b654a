# A silent transponder left its track a low observation age

**Found by** the checker, once it [excused this no longer](checker-excuses-and-misreadings.md).

**Symptom.** A track that a transponder had carried kept the age of the last fix when that fell silent. It was then not
self-reported, and up to minutes younger than every source that it listed.

**Cause.** `carry_track` replaces the ages whatever the status.

**Tried and undone.** The track stated the age of its sources. The independent test showed the result to be untrue: the age
jumped from 59 to 100 s, while position, `accuracy_m` and `age_cycles` stayed those of the fix. The fix is the newest
observation, so the true age and the bound by the listed sources conflict here. The true age stays.

**Test.** `a_silent_transponder_leaves_its_track_the_observation_age_of_the_sources`, an expected failure.
The true age, and its continuity across a failover, are in `a_failover_keeps_the_age_and_the_position_of_a_track_whose_transponder_is_silent`.
