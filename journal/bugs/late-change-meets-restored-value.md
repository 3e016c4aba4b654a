# A late change overwrote a later one that had restored its expected value

**Found by** the review of the manual at c7adeaa, row 8.

**Symptom.** A request from A to B was delayed, and abandoned. A was confirmed again, or changed and restored. The request then met its condition. The console cancels its own requests, but not those of a tab from another node, or of a crashed browser.

**Cause.** `expected` compares values, and so does revision 0 of a zone.

**Fix.** The root state records each value that an edit has overwritten or confirmed, for as long as the outcome of that edit. A conditional change gets 409 if its value has a record after the cycle of its `Change-Id`. Comparing the cycle with the last edit of the field would refuse an officer's own quick succession of changes.

**Test.** `a_late_change_does_not_overwrite_a_value_that_was_restored_or_confirmed_since` and `a_late_creation_does_not_bring_back_a_deleted_zone`.

**Cost and limits.** A request without `Change-Id` cannot be covered: a late one and a new one are the same bytes at the same time, and the new one must succeed. The changes of crews leave no record.
