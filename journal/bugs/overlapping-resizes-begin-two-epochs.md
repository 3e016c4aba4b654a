# Two overlapping resizes begin two epochs

**Found by** the independent test of the fixes of the root commands, find 7.

**Symptom.** `root resize` on two stations in the same second exited 0 on both, in 5 of 6 runs. Both epochs saved, with `epoch_conflict`.

**Cause.** The retirement did not name the station that may continue the epoch. A command noticed a successor only once it heard that.

**Fix.** The leader logs the sender of the command just before the retirement, and a resize on any other station refuses. The entry is a `Supersession` with a reserved value, which c7adeaa applies and keeps in its checkpoints. A new kind of entry or command was rejected, since c7adeaa could not decode it. So was a record in the leader's memory, which a failover loses.

**Cost.** An interrupted resize, or one after `root retire`, can no longer run on another station. A leader of c7adeaa logs no sender.

**Test.** `only_one_of_two_overlapping_resizes_begins_an_epoch`.
