# A backup of a wiped replica exited 0 without a cycle

**Found by** the independent operator test.

**Symptom.** Between the first write of a wiped replica and its first committed picture, `backup` printed "Newest cycle: none" and exited 0, in 3 of 3 starts with syncs of 300 ms and a comparison of logs. Eight starts beside a leader did not show it. `restore` exited 0 from such a backup, and from any directory with a subdirectory `log`.

**Cause.** Missing cycles were found as gaps before the log, and an empty log has none.

**Fix.** A copy without a saved cycle is incomplete.

**Test.** `a_backup_of_an_archive_without_a_saved_cycle_is_incomplete`.

**Cost.** A backup between `root init` and the first saved cycle exits 1 too.
