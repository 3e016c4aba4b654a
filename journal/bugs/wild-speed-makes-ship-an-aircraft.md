# One record made a ship an aircraft for good

**Found by** the independent connector test.

**Symptom.** 45 s after one record with 45 m/s, a ship at 6 m/s was still an air track.

**Cause.** One air observation was final.

**Fix.** Speed changes the domain after three observations in succession. An air track with fewer than three
air observations returns to the surface after three surface ones.

**Test.** `one_record_does_not_make_a_ship_an_aircraft`.

**Cost and limits.** An aircraft that accelerates without a measured height is classified two scans later.

**Wrong at first.** This rule was too broad, and was narrowed:
[aircraft-becomes-surface-track.md](aircraft-becomes-surface-track.md).
