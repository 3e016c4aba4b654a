# A crew's mark was saved on whatever had its ID

**Found by** the independent test of clients at c7adeaa, find 19, and the independent test with recorded runs at c7adeaa, find 5.

**Symptom.** A skiff left a ship during a cut, and its mark was saved on the ship. After a cut beyond the stale limit, changes went to expired IDs, or were refused for a conflict that had not occurred.

**Cause.** `apply_change` read the reference only if the ID was unknown ashore.

**Fix.** The roots rank the address, the sources and the ID, in that order, and test the result against the reference. A track with further sources counts only 5 cycles after the radar's return, since the associator first has to separate them. The change takes the mark of its expired ID along.

**Test.** `a_change_follows_its_source_when_its_id_has_stayed_with_another_target`, `a_change_of_an_expired_track_takes_its_mark_to_the_track_of_its_source`.

**Cost.** After a cut, the change of a track that other radars also hold waits up to 5 cycles longer.
