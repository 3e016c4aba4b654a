# A reverted `units unset` could not be repeated

**Found by** the independent test of the operator's tools at c7adeaa, find 8.

**Symptom.** The repetition exited 0, and the radar kept the setting.

**Cause.** A removal left no trace in the state, so the radar saw what it had reverted.

**Fix.** A removal has a revision, which a repetition raises if a radar has reverted. The radar tries again for a later one. The digest is
unchanged, since c7adeaa computes it too.

**Test.** `a_removal_is_repeated_only_after_a_radar_has_reverted`, `a_reverted_removal_is_tried_again_when_it_is_repeated`.
