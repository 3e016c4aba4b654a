# One unlistable directory disabled every history query

**Found by** the independent test of the storage fixes.

**Symptom.** Cycles in the intact log answered 503, and the check of the archive never ended.

**Cause.** The listing never got past the directory, and every read began with it.

**Fix.** Its segments count as a gap, and every 30th idle step of maintenance lists it again.

**Tests.** `an_unreadable_directory_is_a_gap_until_it_can_be_listed`.

**Cost.** A refill into that directory fails for as long as it cannot be written.
