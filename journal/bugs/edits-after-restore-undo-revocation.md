# Two edits after a restore undid a revocation on all radars

**Found by** the independent test of the operator's tools at c7adeaa, find 1.

**Symptom.** The radars returned to a group key that the revoked radar had.

**Cause.** Nodes kept the state with the higher revision, which a restore lowers. The other state never reached the merge of the leader.

**Fix.** Revocations and key changes outrank the revision. A node keeps any state that it leaves or refuses until the roots have
[merged](../restored-credentials.md) it.

**Test.** `no_count_of_edits_after_a_restore_outranks_a_revocation`,
`a_radar_keeps_a_revocation_that_an_outranking_state_lacks_until_the_roots_merge_it`.

**Cost.** Up to 5 bytes in an announcement.
