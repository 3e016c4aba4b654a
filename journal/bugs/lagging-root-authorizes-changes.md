# A deleted token created an administrator through a lagging root

**Found by** the independent test of the clients at c7adeaa, find 5.

**Symptom.** Through a follower on a slow link, a demoted administrator restored their role, and a deleted token added an administrator.

**Cause.** The leader rechecked only `is_revoked` of the author, by name. The follower inferred that it was current from the absence of a
newer picture.

**Fix.** A request carries the credential and the role by which its root admitted it, and the leader checks both against the picture that
saves it, with the function that the API uses. The follower has a [lease](../user-lease.md).

**Test.** `the_leader_checks_the_role_the_token_and_the_session_of_each_change`.

**Cost.** Up to 50 bytes for a change, in an extension that c7adeaa skips. A leader or follower of c7adeaa checks only the revocation.
