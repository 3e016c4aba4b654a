# A cut-off root and a backup were silent about segments that they lacked

**Found by** the independent test of the operator's tools, among its smaller finds.

**Symptom.** `/v1/partitions` of a cut-off root was `complete` while the majority saved further segments. `restore` exited 0 from a backup that had lost a file of `partitions`. `backup` did not verify a segment that had expired at its source.

**Cause.** Completeness was judged only by the answers of the other roots, and a backup only by the files that were present at the source.

**Fix.** `complete` needs a heard majority. `history_complete` stays true in a cut, as it does for the cycles, since the commands that repair a tier read it. A backup lists its segments in `partitions/manifest`, and verifies those that its source lacks.

**Test.** `a_root_that_hears_no_majority_states_that`, `a_backup_and_a_restore_name_each_segment_that_the_backup_has_lost`.

**Cost.** A backup of c7adeaa has no manifest until its next run. The loss of the whole directory `partitions` takes the manifest with it, and is not noticed.
