# A restart lost the records of logins and first archive reads

**Found by** the independent test of the record at c7adeaa, find 2.

**Symptom.** A session stayed valid for 24 hours without a `user.login`.

**Cause.** The answer preceded a spawned task, which wrote a file only after 8 s without a majority.

**Fix.** The file is synced before the answer. If neither the disk nor a majority takes the event, the answer is 503, and the queue in
memory is gone.

**Test.** `a_login_and_each_read_of_the_archive_are_on_the_disk_before_their_answers`.

**Cost.** Two syncs for a login, and two for an account's reads each minute. A cut-off root with a full disk takes 64 events, and then no
login.
