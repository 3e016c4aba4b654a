# A list that was queued in a pause of both clocks counted as fresh

**Found by** the independent check of recorded requests.

**Symptom.** After a hypervisor stopped a radar for 9 s, a saved picture had its aircraft 1,340 m off, with an age of 0.

**Cause.** The mesh had skipped the pause, but a list was still dated by the wall clock, which had not.

**Fix.** The part of a suspension that the wall clock missed ages the held list, and the queued lists are discarded.

**Test.** `a_queued_list_is_not_new_after_a_suspension_of_both_clocks`.
