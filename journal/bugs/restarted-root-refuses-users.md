# A root that restarted in a partition refused its users for 5 s

**Found by** the independent test of the record at c7adeaa, find 19.

**Symptom.** Its first partial picture came after 5 s, against the 4 cycles of the promise.

**Cause.** A fixed timeout stood in for knowing whether the root is in a partition.

**Fix.** The [lease](../user-lease.md) asks for the scope and the leader, and a request waits instead of failing. 3 s remain for finding the
majority.

**Test.** `a_partial_picture_admits_users_only_in_a_partition_where_sessions_expire` covers the admission. No test times it.
