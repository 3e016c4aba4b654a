# A restart of its receiver repeated the alarm of an unlocated beacon

**Found by** the independent check of the record at c7adeaa, find 3.

**Symptom.** The acknowledged alarm ceased, and the next burst raised a second one.

**Cause.** The empty list of a new boot counted as a withdrawal.

**Fix.** Only the boot that has stated a beacon withdraws it. Otherwise it ends after its hold of 150 s.

**Test.** `a_restart_of_its_receiver_does_not_withdraw_a_beacon_without_a_position`.
