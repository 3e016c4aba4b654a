# Partial pictures showed the zones of an abandoned history

**Found by** the independent operator test.

**Symptom.** After a restore of all roots, a radar that was later cut off served a mask zone that the backup lacked.

**Cause.** A node took the highest revision as the newest, even against a later global picture.

**Fix.** It keeps the annotations of the latest saved cycle that it knows. A partial picture proves only the cycle of
their last change.

**Test.** `a_partial_picture_shows_no_annotations_that_a_restore_has_abandoned`.
