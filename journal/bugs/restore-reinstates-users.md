# A restore reinstated revoked users in silence

**Found by** the review of the journal at c7adeaa, row 4.

**Symptom.** Passwords and tokens that were revoked after the backup worked again.

**Cause.** No copy of the revocation survives the loss of all roots, and nothing marked the users as doubtful.

**Fix.** They are [suspended](../restored-credentials.md) until `user confirm`.

**Test.** `the_audit_log_and_the_users_survive_a_lost_majority_and_a_restore`,
`only_the_first_picture_of_a_recovered_epoch_suspends_the_users`.

**Cost.** Users read nothing from the roots between a recovery and the confirmation.
