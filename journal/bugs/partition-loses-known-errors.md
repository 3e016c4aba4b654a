# A partition lost a radar's position jump or correction

**Found by** the independent test of the fusion fixes after c7adeaa, finds 4 and 5. c7adeaa has both.

**Symptom.** A radar whose fix had jumped was cut off, and its tracks lay 32 km off with `accuracy_m` 26. A corrected radar that restarted as it was cut off lost its correction, without any doubt.

**Cause.** Only the control state of a saved picture held that knowledge, and the picture of a radar has none. By reading, the same held for a range error and for the radar's own picture, and the root tier took a jump during a long cut for travel.

**Fix.** The radar [stores its known errors and brings them](../known-errors.md). Its own picture adds them to `accuracy_m`.

**Tests.** `a_displaced_radar_brings_its_displacement_into_a_partition`, `a_radar_that_restarts_as_it_is_cut_off_brings_its_correction_and_its_bias`, `a_repaired_radar_that_restarts_in_a_partition_from_an_old_picture_gets_no_correction`, `a_jump_in_a_long_partition_is_known_after_healing`, `the_own_picture_of_a_displaced_radar_states_the_displacement`.
