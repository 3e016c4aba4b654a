# A current recovery was quarantined after a restart

**Found by** the independent tests of the rules against forks.

**Symptom.** A recovered station restarted and met the replicas that it had left out. It quarantined its own archive, and the cycles since the recovery answered 404 or with the other side's pictures. A recovered tier with added members could also stop, and `root recover` on it had no effect.

**Causes and fixes.**

| Wrong assumption | Counterexample | Fix |
|---|---|---|
| If the others saw the station at a cycle after the recovery's last, it had rejoined them since | Its disk was rolled back before the recovery, and their clocks were ahead, or the recovery has no picture yet | That counts as proof only if the recovery ran on a voter, whose log has every cycle that the station ever reported. Bit 29 of the term records it. Otherwise both sides stop |
| A station with the old `replicas` does not want its recovery | The operator has not edited the file yet | The condition is removed, and both sides stop |
| A restored backup of a recovery is stale | The recovered station lost its disk | If it is configured for the recovery, both sides stop |
| Only a member of both sides can be in doubt | Added members took themselves for abandoned, and ignored the leader that `root recover` made | They share the doubt of a reachable common member |
| A replica in doubt starts no round, so its side stays stopped | It joined the round of an added member | It refuses that round |
| A return that the archive lacks did not happen | Retention deleted it | The oldest remaining cycle is its upper bound |

A replica in doubt also served the pictures of its side. It now answers 503, as an abandoned one does.

**Options.** `recovery_matrix.rs` combines the origin of the recovered log, restarts of the other side, clocks, added members and the configuration: 288 cases with a current recovery, and 288 with the image of a discarded one.

| Option | Current recovery quarantined | Real history abandoned | `root recover` without effect | Stops for an operator |
|---|---|---|---|---|
| Before | 64 | 44 | 13 | 207 |
| Proof by a voter (chosen) | 0 | 0 | 0 | 446 |

Never discarding a recovery needs no bit, but also stops the 24 cases that have a proof. Storing the clock's cycle in the recovery's entry covers a missing picture, but no wrong clock. Letting a grown recovery resume once all its members are present was rejected on paper: the members of a discarded one can be present too, and their round is faster than the first status of the other side.

**What failed.** At first a second `root recover` had no effect in 84 cases, because the doubt of the previous tick outlived the log that it was about. The upper bound first named a checkpoint's index, whose entry had expired too.

**Tests.** `recovery_matrix.rs`. In `forced_recoveries.rs`: `replicas_that_ran_on`, `restarts_with_the_old_replicas`, `a_recovery_that_a_crash_interrupted`, `whose_return_has_expired` and `resumes_after_root_recover`.

**Cost.** The disk image of a discarded recovery now stops a healthy tier if that recovery ran after a restart, or has added members. So does a recovered station that was down for longer than the other side's retention. A term has 28 random bits, not 29.

**Later fixes.** [A restored backup](restored-recovery-is-set-aside.md), [a recovery on both sides](earlier-recovery-displaces-a-later-one.md) and [added members](added-members-ignore-a-dispute.md).
