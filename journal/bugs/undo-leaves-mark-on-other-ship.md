# An undo left `hostile` on the other ship

**Found by** the independent test of clients at c7adeaa, find 20.

**Symptom.** The undo of a rebinding or a merge left the combined mark with the older ID.

**Cause.** Nothing recorded which part a field had come from, or which track a part got.

**Fix.** The root state holds the fields that each part's mark stated, and the root merge states the new ID of each separated part. Those fields move to it, or become a lost mark.

**Test.** `the_undo_of_a_merge_returns_each_mark_to_its_own_part`.
