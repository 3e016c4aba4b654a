# Cycles from clocks that were ahead favour the abandoned side

**Found by** a review of the rules against forks. It is open.

**Symptom.** A tier saves on clocks that are an hour ahead, and is then restored from an earlier backup. Within that hour all restart, one on a disk image of the abandoned side. The majority counts as abandoned, and nothing is saved until an operator moves the image away. No archive is quarantined.

**Why no rule can fix it.** Let A and B both continue one backup, with later cycles in A.

| Run | First | Then, after a restore | At the restart |
|---|---|---|---|
| 1 | A, on clocks that are ahead | B | One disk is rolled back to A |
| 2 | B | A | Two disks are rolled back to B |

Every disk and every message is the same, because a restore after a total loss passes nothing from one side to the other. B is current in run 1, and A in run 2. Letting the majority continue serves run 1, and in run 2 replaces saved cycles with an abandoned history. Waiting loses nothing in either. `root restore` leaves a mark, so with backups in place of images [the runs differ](../history-identity.md).

**Test.** `an_abandoned_disk_image_with_future_cycles`, an expected failure.

**A second case**, found by the independent test of the rules. A station restores a backup, runs `root recover` and later restarts. The replicas that it left out have run on, and last saw it at a cycle that is later than all of its own. They take that for a return, and the current recovery is quarantined (`future_cycles_of_replicas_that_ran_on`, an expected failure). The statuses equal those of a discarded recovery whose image starts with its own `replicas`. Stopping in both runs would end this loss, but then every such image stops a tier that ran on. The next thing to try is to compare durations: the time since the others last saw the station, with the station's own downtime.
