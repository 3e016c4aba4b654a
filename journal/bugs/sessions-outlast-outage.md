# No session expired on a cut-off root

**Found by** the review of the journal at c7adeaa, row 6.

**Symptom.** Sessions stayed valid for as long as a root saved nothing.

**Cause.** Expiry was compared with the newest saved cycle.

**Fix.** It is compared with the newest cycle of any scope, from which a login also counts. Such a root cannot know of a revocation, and the
manual states what it admits.

**Test.** `a_partial_picture_admits_users_only_in_a_partition_where_sessions_expire`.
