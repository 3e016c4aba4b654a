# Two old prefixes made the only current replica quarantined its archive

**Found by** the independent test of the storage fixes.

**Symptom.** After 110 elections, one restore and the upgrade, 135 of 137 saved cycles answered 404.

**Cause.** A released checkpoint lists only 64 terms. Logs without a common term counted as two tiers, and the old copies were the majority. The first fix of forks had introduced this.

**Fix.** A log that ends before the first recorded term of another is compared by the cycle at its last index. Only a different cycle makes it a fork.

**Tests.** `two_prefixes_from_before_all_recorded_terms_join_the_longest_log`.

**Cost.** If the longer archive lacks that entry, a foreign archive of that age passes for a prefix.
