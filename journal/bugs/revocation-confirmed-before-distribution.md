# `units revoke` succeeded before any radar had the revocation

**Found by** the review of the journal at c7adeaa, row 5.

**Symptom.** A restore right after the command readmitted the radar. A test met this, and commit 33a20b68 made it wait.

**Cause.** The command confirmed a majority of roots, while the manual promised that revocations outlast all roots.

**Fix.** It exits 0 only once another radar has reported the revision, and otherwise exits 1 and asks for a backup. [Why radars are not
suspended](../restored-credentials.md).

**Test.** `a_fleet_changes_its_network_key_and_gets_unit_keys_whose_revocation_outlasts_a_restore`, without that wait.

**Cost.** The command takes up to 5 s longer, and 20 s without a radar in reach.
