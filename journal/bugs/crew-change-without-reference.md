# `trackmesh mark` on a cut-off radar did not follow its track

**Found by** the independent test with recorded runs at c7adeaa, find 4.

**Symptom.** The change was refused after a cut beyond the stale limit, unless a client had read that radar's picture before.

**Cause.** The outbox took a reference only from a picture that it happened to have.

**Fix.** For 60 s, the follower reads the partition's picture for a pending change without a reference.

**Test.** `a_change_without_a_reference_gets_one_and_keeps_its_first_id`.
