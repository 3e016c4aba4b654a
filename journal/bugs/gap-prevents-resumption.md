# A gap in a new track's data kept it from resuming an old track

**Found by** `search` seed 94 at bfb3493, as `id_changed`.

**Symptom.** Radars rebooted in a partition, and their ship got a partial ID. After the partition healed, the ship got a new global ID, although it was 70 m from the prediction of its old track.

**Cause.** The new global track first got data of cycle 94, the last cycle of an ended source, and then reports of cycle 99. The associator assumed that a track with such a gap had existed for ever before it. So the track counted as having coexisted with the old one, whose data had ended in cycle 23, and the two were never compared. The commits around bfb3493 only changed the order of the messages.

**Fix.** The data before a gap counts as an overlap only if the root knew the track by the other one's last data. `find_compatibility` and `count_overlap_cycles` both had the mistake.

**Wrong guesses.** The gates were suspected, because the new track had no candidate. A first test passed without the fix, since only a request to a partition root carries last states. The global scope accepts such a request if it has an upload.

**Test.** `the_last_state_of_an_ended_source_does_not_prevent_a_resumption`.
