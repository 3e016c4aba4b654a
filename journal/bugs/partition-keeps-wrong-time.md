# A partition that was cut off during a clock error keeps the wrong time

**Found by** the earlier work on [wrong clocks](../wrong-clocks.md). It is open.

**Cause.** The radars followed a step of the majority, and do not hear its correction.

**Why there is no fix.** They see a step of the replicas away from their own clocks, and then silence. They see the same if their own clocks are wrong and the replicas have just been corrected. Returning to their own clocks would let wrong clocks on radars set the time.

The partition's pictures go on, and it takes the true time when it rejoins.

**Test.** `a_partition_that_was_cut_off_during_an_error_returns_to_the_true_time` is the expected failure.
