# A `root retention` that had exited 2 deleted history later

**Found by** a reading of the journal at c7adeaa, and reproduced by the independent test of storage.

**Symptom.** The limit was submitted to blocked disks, and committed after the command had given up. On full disks, an absent replica with the longest log also brought back an unconfirmed limit after its opposite.

**Cause.** No replica can withdraw an entry, and one exit code stood for both refused and unconfirmed. Pending limits are ordered by log index, which a longer log wins.

**Fix.** A limit that deletes more is submitted only after two further saved cycles, or to full disks. Exit code 2 means that nothing was submitted, and 1 that the outcome is open. While a member is absent, a pending limit that deletes no more than the saved one is placed 16 entries ahead.

**Wrong guess.** That the replica's own saved cycles are the proof. They stop on the one replica whose disk is full, which is where an operator runs the command. An earlier test's script showed it, and `a_retention_limit_is_set_on_the_one_replica_whose_disk_is_full` now does.

**Rejected.** A second phase, or submitting the old limit on a timeout: the last message of any protocol can be the late one.

**Test.** `a_retention_limit_that_has_failed_is_never_committed`, `the_pending_limit_of_an_absent_replica_with_the_longest_log_does_not_undo_its_opposite`.

**Cost.** Lowering the limit takes up to 2 s longer. Such a pending limit needs up to 16 further entries of a few bytes.
