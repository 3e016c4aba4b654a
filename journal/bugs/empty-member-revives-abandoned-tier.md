# An empty member revived the replicas that `root recover` abandoned

**Found by** the independent test of the root tier's fixes.

**Symptom.** The recovered tier restarted, its one old member on an empty disk. That member joined a recovery of the two abandoned replicas, which heard only it.

**Cause.** An empty log is a prefix of both sides, and the configured replicas only had to be reachable, so the two rounds raced.

**Fix.** An empty replica refuses an unforced round that omits a majority of its configuration whose logs list it as a member.

**Test.** `an_empty_member_does_not_join_a_recovery_of_the_abandoned_replicas`.

**Cost.** An empty replica with an outdated configuration waits while the former members run.

**Second fix.** The third independent test showed the same with a backup from before the recovery, and with abandoned replicas that had a leader. Every old log is a prefix of both sides, and a leader is no better evidence than a round. One check, `check_other_tier`, now covers any log, rounds and leaders. The other members of the recovered tier no longer yield to the abandoned leader while the common member is with them. The tests are `does_not_join_the_abandoned`, `does_not_follow_the_leader_of` and `resumes_beside_the_abandoned_leader`.

**Its cost.** A replica of whose `replicas` half have been replaced and shut down waits after a restart, until the file is corrected. Its status gives the line to write. [No status tells the two cases apart](../history-identity.md).
