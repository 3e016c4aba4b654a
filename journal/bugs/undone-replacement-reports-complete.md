# A station whose replacement was undone reported a complete history

**Found by** a review of the code, and reproduced on virtual time.

**Symptom.** The old members restart in the middle of `root replace`, and their recovery undoes it. The new station still reported `history_complete`, which is the signal to shut the old one down.

**Cause.** The status took a vote for membership. A new station votes as soon as it has applied the joint membership, and no leader tells it of the recovery.

**Fix.** `history_complete` also needs the station to be among the members with which a recovery would continue.

**Test.** `a_station_whose_replacement_was_undone_does_not_report_a_complete_history`. Its first version did not cut the new station off during the restart, and never hit an undone replacement.

**Cost.** None.

**Second fix.** A sweep of 2,016 crashes during a replacement found 5 more, all with `root recover` on the old station while the new one was cut off. The new station's log then still lists it. It now also withdraws `history_complete` when it hears a leader whose members omit it. The test is `a_new_station_that_a_forced_recovery_left_out`.
