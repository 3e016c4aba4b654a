# `audit` stopped at a station that had left the tier

**Found by** the independent test of the operator's tools.

**Symptom.** With such a station as its first URL, the command warned and printed old records, although the next URL had all.

**Cause.** It took the first answer, confirmed or not.

**Fix.** It takes the first confirmed page, or else the one with the newest record.

**Test.** `audit_passes_over_a_station_that_has_left_the_tier`.
