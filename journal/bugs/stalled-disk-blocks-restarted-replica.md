# One stalled disk and one restart stopped every picture

**Found by** the independent storage test.

**Symptom.** Syncs blocked on one follower, and the other restarted. No replica served a picture, and `waiting_for` was null.

**Cause.** The entry that gives a restarted replica its vote needs a majority of the old voters, so it needed the stalled disk. That replica answered heartbeats, so the leader stayed.

**Fix.** Each status carries the speed of the sender's disk. If all members are reachable, and a majority of them has faster disks than any majority of the voters, the leader steps down, nobody campaigns, and all compare logs. A promise needs no sync, so the slow disk delays nothing.

**What failed.** Half of the runs on real processes with syncs of 5 s still had a gap of 10.7 s. The first guess was one slow write of the restarted replica, whose speed no later write corrected. That was a bug too, so an idle slow disk is now measured again, and outranks a stalled one. But the gap stayed. The logs showed that the stalled replica won an election before it had heard the restarted one, and the rule counted only replicas in the present term. It now counts those with the same history.

**Test.** `an_election_that_needs_a_stalled_disk_makes_way_for_a_recovery`, `a_full_or_slow_minority_does_not_keep_a_restarted_replica_from_saving`, `one_slow_write_of_a_restarted_replica_does_not_leave_the_commits_to_a_stalled_disk`.

**Cost.** One byte in each status, and one change of term in that situation.
