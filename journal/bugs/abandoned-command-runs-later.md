# A command that had reported a failure was executed later

**Found by** the independent operator test.

**Symptom.** `root retention --days 1` timed out on a paused root. When that resumed, it replaced a limit of 100 days that had been confirmed since.

**Cause.** The request waited in the backlog of `admin.sock`, without a deadline.

**Fix.** A root drops a request whose client has disconnected, or that has waited for the event loop beyond its timeout.

**Test.** `a_single_replica_is_replaced_over_the_backbone_and_ignores_an_abandoned_command`.

**Cost.** None.
