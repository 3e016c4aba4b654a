# A backup from just after a revocation repeated its lockout time

**Found by** the independent test of the operator's tools at c7adeaa, find 19.

**Symptom.** Restored roots took the revoked radar's data for 40 s.

**Cause.** The age of a key change was measured by the newest saved cycle, which is old in a backup.

**Fix.** It is measured by the present cycle.

**Test.** `a_root_does_not_repeat_the_lockout_time_of_an_old_picture`.
