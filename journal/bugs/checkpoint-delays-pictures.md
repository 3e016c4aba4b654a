# A checkpoint delayed pictures for over 3 s

**Found by** the independent check of the clients' record.

**Symptom.** One of three replicas was down, and the syncs of the others took 480 ms. Each checkpoint left 2.7 s between two global pictures, and the first one 4.15 s.

**Cause.** A checkpoint was one disk job of four syncs, or six with new directories of the history. Entries waited for all of them.

**Fix.** The move of the old segment into the history is a job of its own, so entries go in between. Each job has at most three syncs. A start already handled a log directory with two segments.

**Test.** `no_step_of_a_checkpoint_delays_a_picture_beyond_its_limit` counts the syncs on a real file system, because the one in memory has no directories.

**Cost.** None.
