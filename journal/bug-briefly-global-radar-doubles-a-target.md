# A radar that was briefly global doubles a target of its partition (open)

**Found by** the independent test of random partitions, in 5 of 5 runs. Of two radars of a partition, one was global for 3 s, and both then joined a new partition. Their shared target stood twice for 10 cycles, under its global ID and its partition ID.

**Cause.** The new partition starts from the old one's picture, with one track. The uploaded global label moves its radar's source to a new track, and the other source stays. Without that picture, the two merge after one cycle. Why they take 10 with it is not traced, and no fix was tried.

**Test.** The expected failure `a_radar_that_was_briefly_global`.
