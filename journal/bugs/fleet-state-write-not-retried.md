# A failed write of the fleet state was never repeated

**Found by** the review of the journal at c7adeaa, row 30.

**Symptom.** After a full disk and a restart, a node lacked a revocation and its key.

**Cause.** The agent counted a state as stored when it handed it out.

**Fix.** The driver keeps the newest state until its write succeeds, and tries again every 5 s.

**Test.** `a_failed_write_of_the_fleet_state_is_repeated`.
