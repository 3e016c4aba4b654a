# A restart in a partition raised false late alarms

**Found by** the independent test of the fixes of alarms, find 3. It was a regression of the [late alarms](../late-alarms.md).

**Symptom.** After a cut-off node restarted, its upload raised an `entry` for a boat that left a zone and for a dropped echo, and repeated an acknowledged distress.

**Cause.** The node's tracks had new IDs and a new boot, so none matched an occupant or a drop. Its time was unconfirmed, so the replay started from the present picture, in which the boat had left and the signal had ceased.

**Fix.** The replay gives a new track its former ID if it has the address, or the radar and track number, of a track that the picture lacks, and is within reach of its position. An unconfirmed time counts if the global picture of that time shows the radar as silent.

**Test.** `a_restart_in_a_partition_raises_an_entry_only_for_another_target`. The choice of the global picture is tested only on real processes.

**Open.** If the sensor renumbers its tracks too, only the position is left, which could hide a boat: `a_sensor_that_renumbers_its_tracks_in_a_partition_raises_no_entry`.
