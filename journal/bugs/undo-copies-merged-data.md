# An undo or a split gave a part the data of the whole track

**Found by** the independent test with recorded runs at c7adeaa, finds 8, 15 and 20.

**Symptom.** A vessel whose radar was cut off vanished with the undo of its merge. A live track expired with the undo of an old merge. The split source of a dead radar had the age 1.

**Cause.** A part had either the track's data, or its row from the time of the merge.

**Fix.** The root merge keeps [the last data of each part](../parts-of-corrections.md). A split dates a part without a current source by its radar.

**Test.** `the_undo_of_a_merge_gives_a_part_without_a_radar_its_own_position_and_age`, `the_split_source_of_a_dead_radar_has_the_age_of_that_radar`, `random_corrections_and_undos_under_faults_agree_with_the_truth`.
