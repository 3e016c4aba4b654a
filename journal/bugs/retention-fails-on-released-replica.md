# `root retention` failed on a running replica of c7adeaa

**Found by** the independent test of the fixes of the root commands, find 5.

**Symptom.** It exited 2 after 60 s on a healthy tier.

**Cause.** Its proof of commits used a field that c7adeaa does not send.

**Fix.** Without that field it uses the saved cycle of the replica.

**Test.** `a_retention_limit_is_set_on_a_replica_that_states_no_heard_cycle`.
