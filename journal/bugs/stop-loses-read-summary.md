# An orderly stop lost up to a minute of archive reads

**Found by** the independent test of the clients at c7adeaa, find 13.

**Symptom.** The reads after an account's first had no record.

**Cause.** Their summary was only in memory.

**Fix.** It is a file that each read overwrites before its answer, and that the next start submits. A write at SIGTERM would miss a crash,
and a sync for each read would slow an export of thousands of pictures.

**Test.** `a_login_and_each_read_of_the_archive_are_on_the_disk_before_their_answers`.

**Cost.** One unsynced write of 4 KiB for each read.
