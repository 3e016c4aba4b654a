# `export --partial` had no record if a radar's URL came first

**Found by** the independent test of the clients at c7adeaa, find 4.

**Symptom.** All rows came from the root, without an `archive.export`.

**Cause.** The 404 of the first node was taken for "no audit log" on all.

**Fix.** Each node is asked until one records it. The export goes on without a record only if all have answered that they keep none.

**Test.** `an_export_is_recorded_on_the_first_node_that_has_an_audit_log`.
