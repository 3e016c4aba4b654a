# A segment that was being discarded read as absent

**Found by** the independent storage and client tests.

**Symptom.** For a moment after damage was found, a saved cycle answered 404, a track history had 4 of 29 points, and a lookup gave `cycle: null`.

**Cause.** The disk thread shortened the catalog before the event loop cleared `history_complete`, and a request tested that flag only before its read.

**Fix.** The reader decides for each segment that it loads whether cycles are missing before it, and fails if so. Testing the flag again after the read was rejected, because it lags either way.

**Tests.** `a_segment_that_vanishes_is_noticed_and_fails_only_its_queries`, and the first case of `a_gap_fails_only_the_requests_that_depend_on_it`.

**Cost.** None.
