# `root recover` gave a saved epoch and cycle a second picture

**Found by** the independent test of the operator's tools at c7adeaa, find 7.

**Symptom.** A leader that was cut off recovered with its unsaved picture N, and served it under the epoch in which the others had saved their own N.

**Cause.** The branch commits the last entries of the log, since they can be the only copy of saved cycles. Their pictures kept the epoch of the parent.

**Fix.** Pictures that the replica does not know to be saved are encoded again with an epoch ID of their own, the complement of the new one, and their entries get the new term.

**Rejected.** Dropping them loses saved cycles. The ID of the new epoch would make every replica, also one of an earlier release, take the epoch for used, and skip neither cycles nor track IDs. Keeping the label when a majority is reachable is wrong after one rollback.

**Test.** `a_recovery_does_not_give_an_unconfirmed_picture_the_epoch_of_a_saved_one`. `a_forced_recovery_continues_from_the_best_log` now expects that ID on its last picture.

**Cost.** A picture that was saved, but whose commit mark a loss of power has dropped, changes its epoch too.
