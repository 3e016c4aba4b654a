# A majority of slow disks served no picture of any scope

**Found by** the independent storage and record tests.

**Symptom.** With syncs of 3 s, or blocked ones, the replicas served nothing and radars only their own tracks. `status` exited 0.

**Cause.** A node drops a picture that is over 2.8 s old, but the replicas offered the global scope as long as they heard each other. A disk was called slow only when a write returned.

**Fix.** A disk is stalled once a write has waited 1 s, or if the last took over 1.6 s. It then does not count towards the global scope, whose grace period of 1 s covers writes between the two limits. Without that scope no picture is proposed, so a stalled replica measures its disk with empty writes. If those are fast and the next entry is not, it waits 8 to 32 s before it tries again.

A limit of 500 ms would have matched the definition of "able to write", but would stop saving on disks that still deliver every picture in time.

**Test.** `no_replica_offers_the_global_scope_while_a_majority_of_the_disks_is_stalled`, `a_stalled_disk_counts_again_although_no_picture_is_proposed`, `syncs_that_leave_a_picture_current_keep_the_global_scope`.

**Cost.** While a majority needs over 1.6 s for a write, no cycle is saved. Before, one was saved for each sync, and from 2.8 s on never served. On real processes the longest gap between pictures, at the change to partial ones, was 4.2 s.

A stall of over 22 s also leaves the global tracks without data for that long. If the radars of a ship are then paused and it has changed its speed, another radar's source can give it a second track. That is the open bug of [unrecognized ships](covered-ship-not-recognized.md). The scenario of `search` seed 93, with a stall of 25 s, shows it on 5 of seeds 15 to 46, and on none at aedcfb8.
