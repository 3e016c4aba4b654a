# A stalled disk blocked logins and archive reads

**Found by** the independent test of the fixes of access, find 3. It was a regression of [recording before the answer](login-answer-precedes-record.md).

**Symptom.** With the file system of one follower frozen, a login there got 504 after 15 s, and a read of a saved picture no answer, while the majority saved.

**Cause.** The event went to the majority only if its write failed. A stalled write does not fail.

**Fix.** After 500 ms the event is also submitted, and the first success answers. At most 8 writes run at once, so a stall blocks half of the 16 threads for jobs.

**Test.** `the_majority_records_logins_and_reads_of_the_archive_while_the_disk_is_stalled`.

**Cost.** On a stalled disk each such request waits for a saved cycle. A write in progress, or that of a summary, can later record its event a second time.

**Regressions of the first fix,** found by an independent test with 400 ms a sync. It ran the writes one at a time, so 6 of 24 logins at a cut-off root got 504 (`a_stalled_write_blocks_no_login_without_a_majority`). That lock also ordered the writes of a summary, which now have a lock for each account. The reads of one account took 1.4 s each in series, because the two syncs of a new summary exceeded 500 ms, and the fallback held the account's mutex. The creation now has 3 s, and the fallback holds no mutex.
