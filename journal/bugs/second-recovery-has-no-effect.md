# A restart stopped a current recovery, and `root recover` on it had no effect

**Found by** the independent test of the rules against forks.

**Symptom.** A recovered station restarted for 5 s beside replicas that it had left out, and that had all restarted after its backup. Saving stopped. `root recover` on that station ended with "no effect in 60s".

**Cause.** `classify_forced_recovery` left the choice to an operator if stopped replicas had resumed since the fork and had a later cycle, even if the recovered side had a leader. That leader stopped before its first picture, so the cycles of the others stayed later.

**Fix.** That rule no longer applies to a side with a leader.

**What failed.** Removing the whole rule lost saved cycles. Beside future cycles, the doubt about a return stops the recovered side, and the others then won by their cycles: 16 cycles answered 404 on real processes. Two tests with `set_a_current_recovery_aside` in their names failed too.

**Test.** `a_second_recovery_resumes_a_current_recovery` in `forced_recoveries.rs`.

**Open.** A recovered tier that has added members has no leader when it meets the others, so it still stops, and `root recover` on it has no effect (`a_grown_recovery_resumes_beside`). It resumes once the others are stopped. With its old `replicas`, a station is not covered by the rule, and its archive is quarantined (`restarts_with_the_old_replicas`). Both are expected failures.
