# A returning member stops a recovered tier

**Status.** Open. It is a cost of the [fix for two recoveries](earlier-recovery-displaces-a-later-one.md).

**Found by** the independent test of the rules against forks, in 2 of 2 runs of each case on real processes.

**Symptom.** A missing replica starts on its old archive, and the tier stops saving until `root recover` runs. No cycle is lost. There are two cases:

- The replica had recovered alone, and the other two recovered while it was down.
- The tier had run `root recover` before the fork. One station then recovered on an empty disk, and restarted.

**Cause.** `classify_forced_recovery` stops both sides if each has a recovery and no process has seen their order. A recovery of an empty disk shares no term with the other side, so a recovery from before the fork counts too.

**What failed.** Letting a side with a leader continue fixes only the first case. It also fails `a_restart_does_not_decide_between_two_recoveries` and the matrix of recoveries. Undoing the commit with that rule fixes both, but then a current recovery is quarantined, which is worse.

Taking the recoveries as ordered if one side has admitted the other's station since the fork fixes only the second case. It fails the same test, and in 2 of the matrix's 100 default cases the left-out replicas then lead.

**Tests.** The expected failures `an_earlier_recovery_does_not_stop` and `a_recovery_before_the_fork_does_not_stop`. The controls are `a_returning_member_does_not_stop`. `root_recover_resumes_a_tier` checks the remedy.
