# One replica missed the dispute that had stopped its side

**Found by** the independent test of the rules against forks, in 3 of 18 runs on real processes, and by the matrix of recoveries.

**Symptom.** Both sides of a partition ran `root recover`, and their links healed at different times. One replica stayed a candidate and served the cycles of its side, although all should answer 503. A replica that a restored recovery had left out did the same.

**Cause.** Replicas compare histories in pairs, and a vote counts as evidence. The last voter of a side won its comparisons, while the other members lost theirs and stopped. A status reported only disputes with non-members, which a voter ignores unless it has restarted.

**Fix.** A status tells whether a dispute has stopped its sender. A replica without a leader reports that dispute too, and answers 503, if the sender is a member with the same history. It keeps its vote, so the fix changes no decision between the sides.

**Tests.** `whichever_link_heals_first`, `every_omitted_replica_reports` and `chooses_either_of_two_saving_recoveries`. A replica missed the dispute in 46 of the 6,912 cases of the matrix, and now in none. Of those, 24 also had the [bug of restored recoveries](restored-recovery-is-set-aside.md).

**Cost.** The evidence in a status has one more byte.
