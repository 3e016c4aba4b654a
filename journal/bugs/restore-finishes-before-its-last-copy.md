# `root restore` let the replica start with parts of the backup missing

**Found by** the independent test of the operator's tools at c7adeaa, finds 11 and 4.

**Symptom.** Without a pin it exited 0 with 49 of 53 cycles missing. After damage in the present epoch or in the pictures of partitions, the replica started and a repetition was refused.

**Cause.** An absent pin was taken for the first epoch, and only the pinned epoch's copy held the replica back.

**Fix.** One result covers all epochs and the partitions, and the last step removes the marker. The marker of any epoch keeps the replica from starting. Gaps count in each epoch that is newer than the pinned one. An only member's new epoch begins before that last step.

**Test.** `no_replica_starts_before_a_repetition_finishes_a_restore_after_random_interruptions`, `a_restore_reports_an_absent_segment_of_the_newest_epoch_whatever_the_pin`.

**Cost.** Damage in an earlier epoch now also needs a second run to accept it.
