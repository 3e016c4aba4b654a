# One faulty label could give global IDs the partition flag

**Found by** the review of crash and hang risks at c7adeaa, by reading.

**Symptom.** After a label near 2⁶³, the next global ID was 9223372036854875803.

**Cause.** The next ID follows any higher label, because a lost history may have issued it.

**Fix.** It follows only labels inside the ranges that epochs use.

**Test.** `a_label_that_no_history_can_have_issued_leaves_the_next_id`.
