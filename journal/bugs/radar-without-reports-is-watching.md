# A radar whose reports did not arrive was shown as watching

**Found by** the independent test of the mesh at c7adeaa, on a route with a delay of 700 ms.

**Cause.** Coverage counted only requests and unlisted sources. The sources of that radar were all listed, in stale tracks.

**Fix.** A radar is not watching while over half of its sources, and at least 3, are current in its log and have had no data in their tracks for over 10 cycles.

**Test.** `a_radar_whose_requests_arrive_without_reports_is_not_watching`.

**Cost.** It is shown as watching for those 10 cycles, in which its tracks state their age, and while its list has an observation that is over 10 s old.
