# A root never repaired a damaged segment

**Found by** the independent test of storage at c7adeaa, find 5.

**Symptom.** After one flipped bit the segment answered 503 for good, although two roots had it.

**Cause.** The index and its digests came from file names. Only a fetch by another root read a file.

**Fix.** A root verifies its segments after its start and daily, and the API reports a failed read. A damaged file leaves the index and is fetched again. It is no longer deleted, since it can be the only copy.

**Test.** `a_root_repairs_a_damaged_segment_before_it_is_complete`, `a_damaged_only_copy_is_kept_and_counted`, `a_damaged_segment_is_reported_to_the_spool_and_an_incomplete_list_says_so`.

**Cost.** After a start, `history_complete` waits for reads of 32 MiB or 128 files a second.
