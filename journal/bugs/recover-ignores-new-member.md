# `recover` dropped cycles that a reachable member held

**Found by** the independent operator test.

**Symptom.** A replica misses a `replace`. `recover` on it ignores the new member, loses every cycle since, and the status tells the operator to empty the only copy.

**Cause.** The ranking of logs left out replicas that the own, old log did not name.

**Fix.** It includes every reachable replica, and `recover` also runs on one that is no member. No message asks for an empty directory.

**Tests.** `a_forced_recovery_names_a_new_member_with_a_better_log` and `a_forced_recovery_continues_from_a_replica_that_its_log_does_not_name`.

**Cost.** Statuses also go to configured replicas that are no members.
