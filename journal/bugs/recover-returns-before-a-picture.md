# `root recover` returned before its first picture

**Found by** three successive independent tests of the rules against forks.

**Symptom.** A station ran `root recover`, stopped at once, discarded that archive and rejoined the others. Later it started on an image of the recovery, and saved one cycle before it heard them. All replicas stopped saving. After one more restart, the station led and the real history counted as abandoned.

**Cause.** The rules take the newest cycle of a log for the time at which its recovery last ran. `root recover` returned as soon as a leader existed, so a finished recovery could have only pictures from before it. Such a log looks the same whether the recovery is current or discarded.

**What failed.** Ignoring the cycle of such a log let its image abandon a running tier. Using the cycle only until the first own picture (`is_start_before_recovery`) caused the symptom above.

**Fix.** `root recover` exits 0 only once a picture of the current term is saved. Comparing the newest cycle before and after would not do, because the new leader also commits the pictures at the end of the old log. `is_start_before_recovery` is removed, so a log without such a picture is judged by its newest cycle, as before those attempts.

**Tests.** In `forced_recoveries.rs`: `after_one_cycle_alone` and `as_soon_as_the_command_returns`. `root_admin.rs` checks the command on real processes.

**Cost.** The command returns about one cycle later. It exits 2 if no cycle can be saved in 60 s.

**Later fix.** A crash before the command returns still leaves such a log, which left-out replicas that ran on [quarantined](current-recovery-is-set-aside.md) (`a_recovery_that_a_crash_interrupted`).
