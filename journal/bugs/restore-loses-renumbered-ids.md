# A restore loses the IDs of renumbered targets

**Found by** the independent restore test.

**Symptom.** After a total restore of a backup that is 60 s old, 22 of 24 turning ships whose local tracks were renumbered since lose their IDs and marks, on real processes.

**Cause.** A restore begins an epoch, and a radar then drops its labels, since an unrelated tier can have given the same IDs to other targets. Only the label linked the new number to the ID.

**Wrong guess.** That `adopt_label` refused the label. The tests in virtual time kept the ID because they did not drop the labels.

**Fix.** The radar uploads the dropped labels once, and uses them in no report. The root takes one only for a track in which the same boot of that radar had a source. 24 of 24 ships then keep their IDs, in 2 of 2 runs.

**Cost.** One upload at a change of epoch. A radar that returns to a tier in the same boot, from an unrelated one that gave an equal ID to another target, can bind a source wrongly until the next test of that source.

**Tests.** `a_track_that_was_renumbered_after_a_backup_keeps_its_id_in_a_restore`, `a_label_of_another_history_takes_no_track_that_its_radar_has_not_held`.
