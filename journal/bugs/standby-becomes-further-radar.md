# A standby became a further radar

**Found by** the independent test of the sensor fixes.

**Symptom.** After a takeover under another SIC or address, the first radar had a lasting fault, and `[alignment]` no longer applied.

**Cause.** Only the names of a sender identified it, although its tracks do too.

**Fix.** A new sender whose target has the number and the uncorrected position of a track of another sensor waits. If the sender of that sensor is heard again, the new one is a further radar. After 1.5 scans without that, it takes the sensor with its tracks. Equal uncorrected positions also show that the same alignment holds.

**Test.** `a_standby_under_another_sic_leaves_no_failed_radar`, `a_sender_that_continues_the_tracks_of_an_aligned_one_at_a_new_address_keeps_its_sensor`.

**Cost.** A second radar with equal numbers loses its targets until the next message of the first. A standby that renumbers its tracks, or whose first target is off its prediction, is still a further radar.
