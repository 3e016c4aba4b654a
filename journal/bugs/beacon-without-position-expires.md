# A beacon that lost its position vanished while it transmitted

**Found by** the independent test of edge cases at c7adeaa, find 12.

**Symptom.** After 740 s it had no track and no `unlocated_distress`.

**Cause.** Only fixes kept a track without radar data, and a beacon that ever had a fix never counted as unlocated.

**Fix.** In distress, any message keeps the stale track and its signal. Once the node has forgotten the fix, it also reports the beacon as unlocated, for a root without that track. The root omits an unlocated beacon whose track shows its distress.

**Test.** `a_beacon_that_loses_its_position_keeps_its_track_while_it_transmits`, `an_active_beacon_is_named_again_once_its_position_has_timed_out`.
