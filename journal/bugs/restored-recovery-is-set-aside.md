# A restored backup of a current recovery was quarantined

**Found by** the matrix of recoveries (`recovery_matrix.rs`).

**Symptom.** A recovered station lost its disk, was restored, and met the replicas that it had left out. It quarantined its archive, and the cycles since the recovery answered 404 or with the other side's pictures.

**Cause.** One decision answered two questions: whether the others go on saving, and whether the station gives up its archive. One restored replica must not stop a tier, so it lost. But the backup of a discarded recovery sends the same reports as that of a current one, if the clocks of the others were ahead.

**Fix.** The others still continue. The station keeps its archive, answers 503 and takes no entries, unless its return is proven or it has promised their `root recover`. The command on the station abandons the others.

**What failed.** The seeded operations restore backups of abandoned recoveries, and demand that they join without an operator.

| Archives that are kept | Failing seeds |
|---|---|
| Every recovery with other members | 8 of 60 |
| Only if the station is the only common member | 17 of 1,000 |
| Nor a backup with the old `replicas`, if the others have resumed since the fork and their archive shows a return | 1 of 1,000: the leader and its follower judged the return differently |
| The same, with or without a return (the first fix) | 0 of 1,000 |
| The same, but only if the others resumed after a total restore (the second fix) | 0 of 1,000 |

**Tests.** `not_set_aside_by_future_cycles`. `a_backup_of_a_discarded_forced_recovery_is_set_aside` demanded the opposite. Its replacement, `neither_stops_nor_enters_the_tier`, keeps the cases and the limit for saving. It empties the station's disk before it expects one history.

**Cost.** The tier lacks one voter until an operator moves a discarded backup away. A restart of another member in that time can stop saving.

**Second fix.** The exception is meant for a backup from before a total restore. But a restart of all left the same kind of term, so it still lost a current recovery (`not_set_aside_after_a_restart_of_all`). Bit 29 of a unanimous term now marks a total restore, and the exception needs it. The matrix no longer skips 1,536 cases. The cost above now applies in 984 cases, up from 497, and in the second case of `neither_stops_nor_enters_the_tier`.

**Open.** A recovery of a backup from before a total restore is still quarantined, if it is restored in turn with the old `replicas` (`not_set_aside_after_a_total_restore`). The logs do not show whether the total restore or the recovery came last.

**Matrix.** It now also varies a restore, an earlier recovery and an isolated start: 6,912 cases. The second row includes the fixes for [two recoveries](earlier-recovery-displaces-a-later-one.md) and [added members](added-members-ignore-a-dispute.md).

| | Current recovery quarantined | Discarded recovery leads | No side saves |
|---|---|---|---|
| Before | 853 | 626 | 2,806 |
| First fix | 330 | 0 | 4,246 |
| Second fix | 0 | 0 | 4,150 |
