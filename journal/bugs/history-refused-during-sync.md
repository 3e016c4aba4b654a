# A healthy replica refused its history during each sync

**Found by** the independent operator test.

**Symptom.** With syncs of 100 ms on one replica, 15 of 150 exports from it failed with 503, "still filling in its history". Now none of 150 does.

**Cause.** From a commit by the others until its own sync, a replica's history is neither complete nor partial. The API sampled that once.

**Fix.** A voter's API waits up to 1 s for the sync. A recovering replica still refuses at once.

**Rejected.** Reporting `history_complete` with unsynced entries would tell an operator that a disk holds what it lacks.

**Test.** `a_request_waits_for_the_sync_of_an_entry_that_the_other_replicas_have_committed`.

**Cost.** The 503 of a voter with a stalled disk comes 1 s later.
