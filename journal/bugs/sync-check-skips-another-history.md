# The sync check of the root tier's tests skipped another history's picture

**Found by** a review of the tests.

**Symptom.** None was observed. An unsynced picture could have passed the check.

**Cause.** `Cluster` exempts a picture that a majority had synced at an earlier announcement, because added members raise the majority. It recorded only the cycle, for which each side of a fork can have a picture.

**Fix.** `verified_cycles` records each picture with its term. The holders of that term count for no other picture.

**Test.** The stricter check fails none of 1,000 seeds of `random_operations`.
