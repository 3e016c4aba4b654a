# A total restore lowered the cycle offset

**Found by** the independent test of the operator's tools.

**Symptom.** After the backup, a clock error raised the offset to an hour. All disks were lost, and the radars restarted. The restored tier saved with an offset of 0, so a running `watch` got no picture.

**Cause.** Replicas ignore the offset that a restarted radar has stored, because it may be that of another network, and their archive has the right one. A backup need not have it.

**Fix.** A replica that starts from a backup confirms its first time with the largest offset that a neighbouring radar has stored. Other replicas still ignore it.

**Cost.** A radar from another network with the same key can raise the offset during a restore.

**Open.** If no radar runs at the restore, no running node knows the offset. Taking it later would let any foreign radar raise it at any time. The expected failure is `a_restore_without_a_running_radar`.

**Test.** `only_restored_replicas_take_the_stored_cycle_offset_of_running_radars`. On real processes, `watch` printed 40 pictures in 40 s, and none before.
