# An undo gave a hostile skiff the `friendly` of a ferry

**Found by** the independent test of the fixes of marks, find 2. c7adeaa did not have it.

**Symptom.** Two tracks with contradicting marks were merged, and an officer removed the mark that had remained. After the undo, both had the survivor's name and classification.

**Cause.** The newer part got the merged value of each field that it had stated, although the survivor's value had won.

**Fix.** The saved mask of a part omits the fields that the survivor contradicts.

**Test.** `the_undo_of_a_merge_copies_no_contradicting_field_after_the_removal_of_the_remaining_mark`.
