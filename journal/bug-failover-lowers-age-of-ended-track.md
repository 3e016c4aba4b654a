# A failover lowers the observation age of an ended track (open)

**Found by** the independent record test.

**Symptom.** Both sources of a track ended, the leader failed, and the number of the newer source was reused. One picture listed
only the source that had been coasting, with an `observation_age_s` of 5 instead of 14.

**Cause.** A picture does not hold `EndedSource::observed_cycle`, so `bound_observation_age_s` uses the radar's present bound.

**No fix was tried.** The picture would have to hold a bound for each ended source. Ending the track at the first reuse would
prevent its resumption.

**Tests.** `a_reused_number_does_not_lower_the_observation_age_of_a_restored_ended_track`, an expected failure, and its passing
control without the failover.
