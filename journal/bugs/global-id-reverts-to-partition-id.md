# A global ID reverts to the ID of an earlier partition (open)

**Found by** the independent test of fusion, in random partitions of four radars on real processes.

**Symptom.** Radars A, B and C share a partition. A is then global for 9 s, and its client sees global IDs for the targets that are new since that partition began.
A then joins a new partition of the three, whose root is B. Four targets without a track break had `p…` IDs again, in 3 of 3 runs of that fault sequence.
In the run that was examined, that held from the partition's first picture, for all 15 that were read. Known targets should keep their IDs in a partition.

**Cause.** Not traced, and no fix was tried. It is not known whether A's label table had received the global IDs, which its client had from pulled pictures.

**Test.** None. Of 17 variants of that sequence in the label exchange tests, each kept the global ID: with and without a base picture,
an intermediate partition of A, and a late arrival of A.
