# An empty member revived the replicas that `root recover` abandoned

**Found by** the independent test of the root tier's fixes.

**Symptom.** The recovered tier restarted, its one old member on an empty disk. That member joined a recovery of the two abandoned replicas, which heard only it.

**Cause.** An empty log is a prefix of both sides, and the configured replicas only had to be reachable, so the two rounds raced.

**Fix.** An empty replica refuses an unforced round that omits a majority of its configuration whose logs list it as a member.

**Test.** `an_empty_member_does_not_join_a_recovery_of_the_abandoned_replicas`.

**Cost.** An empty replica with an outdated configuration waits while the former members run.
