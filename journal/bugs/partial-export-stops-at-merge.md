# `export --partial --id` stopped at a merge

**Found by** the independent test of clients and operator tools in this round, find 10.

**Symptom.** It wrote 1 row of 18, and exited 0.

**Cause.** It filtered by fixed IDs.

**Fix.** Each picture adds the tracks into which it merges the selected ones.

**Test.** `a_selected_track_is_followed_through_a_merge`.

**Cost.** None.
