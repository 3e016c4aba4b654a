# A partition hid a dropped track that squawked 7700, or whose drop had been undone

**Found by** the independent test of clients at c7adeaa, find 18, and the independent test with recorded runs at c7adeaa, finds 7 and 12.

**Symptom.** A boat that left its berth, one that started its AIS and an aircraft in distress all stayed `suppressed` until the link healed. An idle radar applied a drop that had been undone long before.

**Cause.** Only the global root merge tested for a lapse, and a node applied the last annotations that it had pulled, at any age.

**Fix.** The test needs only a picture, and each node of a partition makes it. A node applies a drop only if it has had pictures until its partition began, or if the partition's root lists the drop.

**Test.** `a_drop_lapses_for_good_in_a_partition`, `a_partition_applies_no_drop_whose_undo_it_can_have_missed`.

**Cost.** A partition of idle radars shows dropped tracks. An undo during a cut cannot reach the partition.
