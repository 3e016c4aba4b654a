# A full follower kept a leader that could commit nothing

**Found by** the independent storage test.

**Symptom.** With one follower's disk full, a restart of the other stopped every picture. With both full, `root retention` on the leader had no effect.

**Cause.** After each failed write the follower repeated its acknowledgement with the old index. Raft counts any acknowledgement in its quorum check, so the leader never stepped down, and no recovery began. The global scope also counted a restarted replica by its node, although that incarnation had no vote.

**Fix.** A job that synced nothing acknowledges nothing. The global scope counts incarnations, in both halves of a joint membership.

**Test.** `a_full_or_slow_minority_does_not_keep_a_restarted_replica_from_saving`, `a_limit_that_is_set_on_the_leader_frees_the_disks_of_both_followers`.

**Cost.** None.
