# A unit without a fix stayed fresh at its last position

**Found by** the independent test of connectors at c7adeaa, find 1.

**Symptom.** After 40 s at 15 m/s its track was 594 m off, with age 0 and speed 0.

**Cause.** The unit took the position of the list, which is the last known one, and dated it with the time of the list.

**Fix.** The feed passes a `PlatformFix` with its age. Without a current position the track keeps the time, position and velocity of the last fix. A CAT034 site of another platform no longer moves the unit.

**Test.** `the_track_of_a_unit_without_a_fix_keeps_the_time_and_the_velocity_of_the_last_one`.
