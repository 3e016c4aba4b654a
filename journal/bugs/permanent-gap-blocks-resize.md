# One unrecoverable entry blocked `root resize` for good

**Found by** the independent test of storage at c7adeaa, find 4, and the independent test of the operator's tools at c7adeaa, find 13.

**Symptom.** `resize` named `recover`, which refused because there was a leader. A member with a conflicting log could then never return.

**Cause.** It required `history_complete`, and not all history that can be obtained.

**Fix.** It waits only for replicas that have not refused the gaps. A conflicting log is no source, and an absent member of the new epoch brings its own copy.

**Limit.** A very old log still counts as conflicting while the leader lacks the cycle by which it is compared. The leader then sees the same for a prefix and for a fork: `another_released_tier_does_not_join_although_no_member_holds_the_compared_entry` has both.

**Test.** `a_tier_with_a_permanent_gap_is_resized`, `a_resize_readmits_a_conflicting_member_to_a_tier_with_a_permanent_gap`.
