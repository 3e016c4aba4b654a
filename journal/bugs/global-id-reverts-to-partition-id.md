# A global ID reverts to the ID of an earlier partition

**Found by** the independent test of fusion, in random partitions of four radars on real processes.

**Symptom.** Radars A, B and C share a partition. A is then global for 9 s, and its client sees global IDs for the targets that are new since that partition began.
A then joins a new partition of the three, whose root is B. Four targets without a track break had `p…` IDs again, in 3 of 3 runs of that fault sequence.
In the run that was examined, that held from the partition's first picture, for all 15 that were read. Known targets should keep their IDs in a partition.

**Cause.** Label versions are cycles, which do not order two scopes. B started from its own partial picture, whose bindings were newer by cycle than A's last global
reply. A uploaded no global label, since it assumed a global base, and the first reply overwrote them before any digest could differ.

**Fix.** A root merge with a partial base asks each radar that comes from the global scope for all labels.

**Wrong at first.** 17 variants of the sequence kept the ID, and so did the first new test. In all of them the base was older than A's last reply, so the digest repaired it.

**Test.** `a_partition_from_a_newer_partial_picture_takes_the_global_ids_of_its_radars`, which fails without the fix. The first fault sequence was not repeated on real processes.

**Cost.** One full upload for each such radar.
