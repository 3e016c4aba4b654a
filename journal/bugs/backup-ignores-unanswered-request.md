# A backup by another user exited 0 with cycles missing

**Found by** the independent operator test.

**Symptom.** On a stalled disk, a backup by a member of the replica's group ended 20 cycles early and exited 0.

**Cause.** Any error of the admin socket was taken for a stopped replica, also a denied permission or a timeout.

**Fix.** Only a socket without a listener counts as that. Otherwise the command copies the files, names the error and exits 1.

**Rejected.** Opening the socket to the group would let its members occupy the threads that serve the operator.

**Test.** `a_backup_fails_if_the_running_replica_does_not_state_its_newest_cycle`.

**Cost.** Such a user gets exit code 1 from a healthy replica too.
