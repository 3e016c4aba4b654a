# The backup of a discarded recovery stays, and blocks a restart

**Status.** Open. It is the cost of the [fix for restored recoveries](restored-recovery-is-set-aside.md).

**Found by** the independent test of the rules against forks, in 2 of 2 runs on real processes.

**Symptom.** A member starts on such a backup, keeps it and has no vote. If the other two then restart, saving stops. No cycle is lost.

**Cause.** `is_protected_from` keeps the archive, because a current recovery sends the same reports if the clocks of the others were ahead.

**What failed.** Undoing the commit with that rule fixes both symptoms, but then a current recovery is quarantined, which is worse.

If the station remembers `is_discarded` as long as it runs, the restart succeeds. But future cycles set that flag too, so it then outlasts the evidence against a current recovery. It failed 1 of 91 tests of forks (`every_omitted_replica_reports`), and cannot help if the station restarts as well.

**Tests.** The expected failures `a_backup_of_a_discarded_forced_recovery_is_set_aside` and `a_retained_backup_of_a_discarded_recovery`. The first is the test that the fix had replaced with a weaker one. The control is `a_removed_backup_of_a_discarded_recovery`.
