# A stalled disk blocked logins and archive reads

**Found by** the independent test of the fixes of access, find 3. It was a regression of [recording before the answer](login-answer-precedes-record.md).

**Symptom.** With the file system of one follower frozen, a login there got 504 after 15 s, and a read of a saved picture no answer, while the majority saved.

**Cause.** The event went to the majority only if its write failed. A stalled write does not fail.

**Fix.** After 500 ms the event is also submitted, and the first success answers. The writes run one at a time, so a stall blocks one thread.

**Test.** `the_majority_records_logins_and_reads_of_the_archive_while_the_disk_is_stalled`.

**Cost.** On a stalled disk each such request waits for a saved cycle. The one write in progress can later record its event a second time.
