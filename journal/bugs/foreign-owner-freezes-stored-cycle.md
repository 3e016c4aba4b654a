# A radar stopped storing its cycle after one run by the superuser

**Found by** the independent test of the faster root tier, find 1. No release has it.

**Symptom.** A radar that the superuser had run once logged "cannot store the cycle" every 4 s as its service user, for good.

**Cause.** The cycle is stored by exchanging two files that both stay. The second belonged to the superuser, and could not be opened for writing.

**Fix.** A second file that cannot be opened is removed and created again.

**Test.** `a_second_file_that_cannot_be_opened_is_replaced`.
