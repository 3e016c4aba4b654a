# Retention deleted cycles within its limit

**Found by** the independent operator and storage tests.

**Symptom.** After a restore from the backups of five replicas, the limit acted as a fifth of its value. A refill beside an unreadable segment shortened it too.

**Cause.** The expiry summed the cycles of all segments, overlapping or not.

**Fix.** Each segment counts only what it adds to the earlier ones, and once it has been read, no more than its pictures. An unreadable segment is quarantined when its refill is complete.

**Test.** `retention_counts_each_cycle_once`.

**Cost.** Two passes over the catalog for each step of maintenance, in place of one.
