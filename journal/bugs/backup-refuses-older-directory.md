# `backup` refused an older directory of the same history

**Found by** the independent test of the root tier's fixes.

**Symptom.** The directory ended with an entry that is no picture, and the replica had since restarted some hundred times. `backup` exited 2, and called the directory another history.

**Cause.** Only the last common entry was compared. If that was no picture, the terms decided, and the log no longer listed a common one.

**Fix.** The comparison goes back to the last picture.

**Rejected.** Accepting any directory that predates the listed terms: one of another tier would pass too. So if retention has also deleted the compared entries, the command still asks for a new directory.

**Test.** `a_backup_that_ends_without_a_picture_is_extended`.

**Cost.** None.
