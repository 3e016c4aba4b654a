# A restart of a radar cancelled a merge, a split or a rebinding

**Found by** the independent test of clients at c7adeaa, finds 9 and 10, the second independent test with recorded runs, find 5, and the review of the journal at c7adeaa, row 16.

**Symptom.** The double of a merge returned, two split boats became one under a third ID, and a rebound MMSI went back to its former ship, mostly with the correction still listed. The undo of a rebinding left a ship doubled.

**Cause.** A correction named the sources of one picture, and a restart replaces them.

**Fix.** A new source at the last data of a part joins that part. A new source beside a split track that its radar has lost is kept from the other track and its restarts. The undo of a rebinding uses the present sources.

**Test.** `a_merge_covers_the_restart_of_each_part`, `a_split_lasts_when_both_radars_restart`, `a_rebinding_of_stale_tracks_keeps_both_ships_and_lasts_through_a_restart`.
