# The change of a vanished target blocked a crew's outbox

**Found by** the independent test with recorded runs at c7adeaa, find 14.

**Symptom.** With contacts of 11 s, 5 of 12 later marks never arrived.

**Cause.** The roots answered only a prefix of the window, since a change older than their last 16 outcomes counts as one from an old disk.

**Fix.** A waiting change has an empty record, which stays while it is in the radar's window. Later changes are answered past it.

**Test.** `a_change_that_waits_for_its_track_blocks_no_later_one_and_takes_effect_once`.
