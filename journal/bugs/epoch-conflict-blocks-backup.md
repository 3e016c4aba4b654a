# A second saving epoch kept a restarted root incomplete

**Found by** the independent test of the fixes of the root commands, find 6.

**Symptom.** `history_complete` stayed false, and `root backup` exited 1, until one epoch was retired.

**Cause.** The root awaited a comparison of segments with each root that it heard, but two saving epochs exchange only statuses.

**Fix.** It omits those roots during the conflict. They are compared after the retirement.

**Test.** `a_saving_root_compares_no_segments_with_another_saving_epoch`.
