# A replica that stayed full showed a superseded limit

**Found by** the independent test of the membership fixes.

**Symptom.** `retention --days 2` committed 2 days, printed 30, and advised lowering the limit.

**Cause.** A replica dropped its pending limit only on a status from its Raft leader, and one that cannot write has none.

**Fix.** The settings in the status of any leader of the same history count. A leader also takes over a pending limit from a replica whose term lags.

**Test.** `a_replica_that_stays_full_drops_a_superseded_pending_limit`.

**Cost.** None.
