# Members of c7adeaa admitted revoked users after a recovery

**Found by** the independent test of the operator's tools, find 9.

**Symptom.** `root recover` stated that the users were suspended. Two members of c7adeaa joined, and answered a revoked token with 200. While one led, `user confirm` timed out without a cause.

**Cause.** c7adeaa knows neither the suspension nor its confirmation.

**Fix.** `root recover` refuses a member that it hears to run c7adeaa. A later release shows itself by `supports_exclusion`, which a blank replica now states too. `user confirm` names what it needs.

**Open.** A member of c7adeaa that the command does not hear, or whose archive is initialized and empty, can still join. The changelog has the step.

**Test.** `a_recovery_refuses_a_member_of_c7adeaa_and_takes_no_empty_station_for_one`.

**Cost.** A recovery in the middle of an upgrade first needs the upgrade of its other members.
