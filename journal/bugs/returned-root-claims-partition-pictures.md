# A root that returned from a cut claimed pictures of partitions that it lacked

**Found by** the independent test of the fixes of the root commands, find 3.

**Symptom.** `history_complete` was true, and `root backup` exited 0 without a segment that the others had confirmed during the cut.

**Cause.** Only a start or a loss required a new comparison. Otherwise a segment counts as missing after a further pass.

**Fix.** A root that has missed over 5 saved cycles compares again, which makes `history_complete` false for a second or two. The spool notices that in its next cycle, so `/v1/status` can be wrong for under a second; the answer to a command allows for it. A majority of the members suffices for that comparison. The first version required every heard root, so one hung disk blocked all backups after a pause.

**Test.** `a_root_that_has_missed_saved_cycles_is_complete_once_it_has_the_segments_of_that_time`, `a_root_that_has_missed_saved_cycles_is_complete_beside_a_hung_member`.
