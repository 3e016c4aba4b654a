# A short read error during a restart of all dropped saved cycles

**Found by** the independent test of the storage fixes.

**Symptom.** After 2 s of read errors on all three logs, 14 of 70 saved cycles answered 404, although no byte had changed.

**Cause.** The fix for a bad sector renamed the log after one failed read, and the replica then compared logs as an intact one.

**Fix.** A start retries for 5 s. After that the replica counts as a lost disk until its log grows, so a majority of them waits. The name of the file records where the rest of the archive ended, and each start reads it again while that holds.

**Tests.** `unreadable_logs_are_replaced_on_a_minority_and_awaited_on_a_majority`, and a test in `deployment.rs`: the first version of the retry looked for an OS error code, which the archive's errors do not carry, so a bad sector prevented the start again.

**Cost.** A start on a failing archive takes 5 s longer. After a longer error on a majority, the replicas need a restart.
