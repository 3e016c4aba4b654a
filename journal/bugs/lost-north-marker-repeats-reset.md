# A lost north marker made a second reset of a repeated flag

**Found by** the independent test of the sensor fixes, find 5. c7adeaa did not have it.

**Symptom.** A radar with a scan of 8 s kept RDPR set. One lost marker ended all its tracks, and one changed its ID.

**Cause.** A flag counted as a repetition only within 13 s, which is less than two such scans.

**Fix.** The limit is at least three scans.

**Test.** `a_lost_north_marker_makes_no_second_reset_of_a_repeated_flag`.
