# A fresh aircraft lacked the altitude of a listed source (open)

**Found by** the fault search, as seed 970000 of `island-relay` (`missing_altitude`).

**Symptom.** For one picture, a fresh track had no altitude, although a listed source had one.

**Cause.** An upload of labels binds a source before its first report arrives, and holds no altitude. Another radar keeps the track fresh.

**A fix that was left out.** Each uploaded label carried the altitude of its source, and the test passed. That lengthens every upload, and so changes the timing of simulated runs. Seed 20 of the fixed batch then [failed](ships-exchange-ids-after-reboot-in-partition.md). On top of four other fixes, 188 of the seeds 970000 to 970199 passed with it, and 191 without. The new failures were not traced.

**Test.** `a_source_that_only_an_upload_has_bound_gives_its_track_an_altitude`, an expected failure.
