# A replica started on half a restore

**Found by** the independent operator test.

**Symptom.** After a `restore` was killed, a second one was refused, and the replica started without the newest cycles and reported `history_complete`. A restore from an interrupted first backup copied nothing and exited 0.

**Cause.** Nothing recorded that a restore had begun. The copy took only the history before the log, which is none if there is no log.

**Fix.** The file `restoring` is written first and renamed last. While it exists, a start, `init` and `backup` refuse the directory, and `restore` continues. A backup without a log is restored up to its last segment, with exit code 1.

**Rejected.** Copying into a second directory and renaming it fails if the archive is a mount point.

**Tests.** `an_interrupted_copy_can_be_repeated_and_no_replica_starts_on_it` and `a_backup_without_its_log_restores_its_history_and_is_reported`.

**Cost.** The replica stays down until the restore is repeated.
