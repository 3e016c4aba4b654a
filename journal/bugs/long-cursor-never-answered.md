# A cursor with many ends never got an answer

**Found by** the independent test of limits.

**Symptom.** 503 after 30 s, for 47,000 ends at 0.5 Mbit/s.

**Cause.** The request for the changes timed out 3 s after its start, and the next one had another name.

**Fix.** It times out 3 s after its last new byte. If the view has skipped pictures meanwhile, the next request asks only for those.

**Test.** `a_transfer_of_changes_that_makes_progress_has_no_timeout`, which was an expected failure.
