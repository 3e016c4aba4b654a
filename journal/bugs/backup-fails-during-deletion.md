# A backup failed while retention deleted a backlog

**Found by** the independent operator test.

**Symptom.** After `root retention --days 1` on 40 hours of history, `root backup` to a slow disk exited 2 with "No such file or directory", and copied no unexpired cycle.

**Cause.** The copy took each vanished file for a rename, and started again, at most five times. Retention deletes in the same order, and was faster.

**Fix.** A vanished segment is skipped if it had expired when the copy began. Any other still restarts the copy.

**Test.** `a_backup_skips_only_expired_segments_that_are_deleted_during_the_copy`.

**Cost.** One more read of the log.
