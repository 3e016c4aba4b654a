# A restore loses the IDs of renumbered targets

**Found by** the independent restore test.

**Symptom.** After a total restore of a backup that is 60 s old, 24 of 24 ships whose local tracks were renumbered since lose their IDs and marks. Release aedcfb8 loses none.

**Cause.** Not confirmed. By the code, `adopt_label` refuses the label of the new source while the restored one has no reported end, and a radar does not repeat an end that the lost history has confirmed.

**Open.** A fix was drafted, which takes a full upload without the restored source for its end. It was not tested, and is not included.

**Test.** None. With one radar and three stationary targets in virtual time, the ID was kept.
