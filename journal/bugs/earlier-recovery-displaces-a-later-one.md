# An earlier `root recover` displaced a later one

**Found by** the matrix of recoveries, and for an empty disk by the independent test of the rules against forks.

**Symptom.** Both sides of a fork had run `root recover`. The common member quarantined the later recovery. After a recovery of an empty disk, it could change sides over 100 times in 30 s.

**Cause.** A side with a leader and a forced term counted as the operator's last choice. A log does not show which of two recoveries came later.

**Fix.** If the sides have some members in common, both stop unless a process has seen the order. The common member has promised the other side's forced round, or a participant of one round had already heard of the other (`has_later_recovery`).

**What failed.** With the promise as the only proof, `root recover` on a restored station lost by rank to a side that was still saving. When only a leader showed that a side was chosen, a restart of the common member stopped it again; now a vote suffices.

**Tests.** `not_set_aside_by_an_earlier_recovery`, `not_set_aside_by_a_recovery_before_the_fork`, and the two with `two_recoveries`.

**Cost.** A station that returns with an earlier recovery now stops a later one that still lists it as a member. So does a restart of the whole chosen side while the other still runs. The evidence in a status has one more byte.
