# A restore without a directory of the backup could not be completed

**Found by** the independent operator test.

**Symptom.** With `history/` or `log/` absent throughout, `restore` exited 1. Once the directory was back, a repetition was refused, and the replica started. It answered 503 for 57 cycles, or 404 for 3 with `history_complete`.

**Cause.** An absent file was taken for a lost one. No program can tell them apart.

**Fix.** An incomplete restore keeps the marker `restoring`, and writes into it what it lacked. A repetition finishes if it is complete, or lacks the same.

**Rejected.** Only permitting a repetition still lets a service manager start the replica, which forks the history. Always keeping the marker makes a damaged backup unusable.

**Tests.** `a_restore_without_a_directory_of_the_backup_continues_when_that_returns`, and the one after it.

**Cost.** A damaged backup needs two runs.
