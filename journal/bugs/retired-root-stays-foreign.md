# A new member never reported `history_complete` after a resize

**Found by** the independent test of the fixes of the root commands, find 2.

**Symptom.** Without a fault, a station that joined at once stayed incomplete while the former members ran, and its `root backup` exited 1. The operator shuts those down only after that state.

**Cause.** One hello of a former member still had the global candidacy of the retired epoch, so the mesh dropped its packets other than statuses. On the backbone only members exchange hellos regularly, so nothing ended that, and the comparison of partition segments got no answer.

**Fix.** A root asks such a peer for its state once a beacon interval. Accepting its background packets was rejected, since they include reports and the fleet state.

**Test.** `a_root_accepts_all_packets_of_another_epoch_once_that_has_stopped_saving`.
