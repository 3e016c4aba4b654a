# A failover lowers the observation age of an ended track (open)

**Found by** the independent record test.

**Symptom.** Both sources of a track ended, the leader failed, and the number of the newer source was reused. One picture listed
only the source that had been coasting, with an `observation_age_s` of 5 instead of 14.

**Cause.** A picture does not hold `EndedSource::observed_cycle`, so `bound_observation_age_s` uses the radar's present bound.

**A fix that was left out.** A tenth table of the control state saved two bounds for each radar: that of its live sources, and that
of its ended ones. The test then passed with one and with two failovers, and on real processes the picture stated 14 s.

- The records, of 9 to 14 bytes, lengthen pictures and so change the timing of simulated runs. Seed 20 of the fixed batch then failed
  with `stable_ids/ambiguous`: [two ships exchanged their IDs](ships-exchange-ids-after-reboot-in-partition.md). It passed with only the table
  switched off, and failed with any one of the three other fixes of that build switched off.
- Any new field of `ControlState` also changes `compute_picture_checksum` and `PictureDigest` for pictures that were saved without
  it. Both would have to omit the table while it is empty.

Ending the track at the first reuse would prevent its resumption.

**Tests.** `a_reused_number_does_not_lower_the_observation_age_of_a_restored_ended_track`, an expected failure, and its passing
control without the failover.
