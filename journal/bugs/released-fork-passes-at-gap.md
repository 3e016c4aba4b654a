# A foreign archive of a released version passed as a prefix

**Found by** a review of the code, and reproduced on virtual time with the fixtures of aedcfb8.

**Symptom.** The archive of another tier was restored on a member while the leader lacked its oldest segment. The member kept its entries and reported a complete history, and saved cycles no longer decoded.

**Cause.** Released archives repeat terms, so the longer log compares one cycle. A missing entry counted as a match.

**Fix.** If the leader lacks the entry, the joining replica waits for the comparison with each active member, and a conflict with one that follows the leader counts as a conflict with the leader. A promise verifies a term only after a completed comparison. A replica takes no history from a peer that it could not confirm.

**Test.** `a_leader_that_lacks_the_compared_entry_admits_only_a_prefix`.

**Wrong guess.** Distrusting a promise only after a status without the cycle was not enough: the promise must itself require a completed comparison.

**Cost.** Such a replica must reach all active members to join. If no member has the entry, the terms still decide alone.

**Open.** No rule can decide if no member holds any entry of the shorter log. Take two released tiers with the same terms, and remove those entries from one. Its remaining files can continue either start, so its own old copy and the other tier's archive compare alike. Quarantining both would withdraw the only copy of saved cycles in the first case. The expected failure is `another_released_tier_is_set_aside_although`. An archive with one term of this release is not affected.
