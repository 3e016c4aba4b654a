# A root with a full disk admitted a revoked user, and refused a new one

**Found by** the independent tests of the clients (find 6) and of the record (find 18) at c7adeaa.

**Symptom.** A connected root logged a revoked user in 30 s after the revocation, and answered a new token with 401.

**Cause.** It saw its lag only if a client had made it fetch a picture, and it judged the credential before the lag.

**Fix.** Every admission and refusal needs a [lease](../user-lease.md), and so does the full status.

**Test.** `a_root_asks_for_the_newest_cycle_before_it_admits_or_refuses_a_user`.

**Cost.** One round trip to the leader each second, on a root with clients of revocable accounts.
