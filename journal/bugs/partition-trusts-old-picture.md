# A partition trusted a picture of any age

**Found by** the independent test of fusion at c7adeaa, finds 9 and 5.

**Symptom.** A second partition commanded a correction that had been removed since the first, and fresh tracks were 4.5 km off, also after healing. An AIS ship got an ID that had expired.

**Cause.** A partition root starts from its newest picture, which on a radar without clients is the last one of its previous partition. Only the labels of radar sources were tested against that age.

**Fix.** A radar's first request states until when it had replies of the root tier. If that is later than the picture, the partition discards what it has restored of that radar's alignment and bias, and takes the correction that the radar states. An unresolved jump of its position remains until the stated position refutes it. A new boot states nothing, and gets the correction of the picture, with the doubt of any restart. A receiver's newer label replaces the ID of a restored track whose sources are all outside.

| option | verdict |
|---|---|
| An age limit on the picture | A partition that began from a fresh picture is just as outdated for a radar that joins it an hour later |
| A test for each radar | Chosen |
| Only suspect the old correction of a new boot, and discard a displacement too | The first version. An independent test showed that it loses corrections and displacements that still hold, which is the more common case |

**Tests.** `a_partition_from_an_old_picture_reapplies_no_removed_correction`, `the_sources_of_an_outside_radar_do_not_revive_an_ended_id`. Both failed before.

`a_partition_from_an_old_picture_corrects_a_radar_that_restarts_in_it` guards the restart.

A repaired radar that restarted in such a partition still got its removed correction again, until [radars stored their known errors](../known-errors.md).
