# One client's `after` cost another its ends in a partition

**Found by** the independent check of recorded requests.

**Symptom.** A client of a radar got a reset without ends, within one partition.

**Cause.** The radar pulled the changes since the oldest `after` of its clients. If that preceded the partition, it got
none, but recorded them as pulled.

**Fix.** It asks from the first cycle of the partition.

**Test.** `a_cycle_before_the_partition_does_not_count_as_a_pull_of_its_changes`.
