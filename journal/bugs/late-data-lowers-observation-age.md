# A track claimed a newer observation than its only source had

**Found by** the fixed batch of the fault search, after a change of timing: seed 11, 256 `wrong_observation_age` in cycles 20 to 35.

**Cause.** A formation vanished in cycle 20, while one of its radars was cut off and the leader had just changed. The new leader took in the ends of the other sources before their data of cycle 19. The ends set `has_unlisted_data`, which makes a track show the age of the sources that it still lists. `TrackState::add_input` cleared that flag for any data of a newer cycle. The release has the same code.

**Fix.** The flag stays set if a source that is no longer listed ended after the cycle of the data.

The first guess, that `build_own_picture` truncates the age, was wrong: the partition's pictures had the right ages.

**Test.** `data_that_arrives_after_its_end_does_not_lower_the_observation_age_of_another_source`, and seed 11.

**Cost.** None.
