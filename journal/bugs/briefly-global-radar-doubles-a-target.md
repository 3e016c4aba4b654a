# A radar that was briefly global doubled a target of its partition

**Found by** the independent test of random partitions, in 5 of 5 runs. Of two radars of a partition, one was global for 3 s, and both then joined a new partition. Their shared target was duplicated for 10 cycles, under its global ID and its partition ID.

**Cause.** The new partition starts from the old one's picture, with one track. The uploaded global label moves its radar's source to a new track, and the other source stays.
The move was recorded as an end, which leaves a vacancy in the old track for 10 cycles. The source had begun before that end, so it seemed to have overlapped
another source of its radar, which was itself. The two tracks scored -13 to -10, against 9 for the same sources before.

**Fix.** A source that an uploaded label moves leaves no vacancy. The tracks merge under the global ID. The finder's run has no double now, against 8.

**Wrong guesses.** The odds of a late acquisition and the cost of coexistence. A trace of the scores showed the vacancy.

**Test.** `a_radar_that_was_briefly_global_doubles_no_target_of_its_partition`.
