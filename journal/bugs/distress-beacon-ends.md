# A distress beacon ended between two bursts

**Found by** the independent connector test.

**Symptom.** With one message heard of each burst, the track was `lost` and returned under a new ID.

**Cause and fix.** Navigation status 14 had the 10 s interval of a ship under way. A beacon sends one burst a
minute, so it now has 60 s.

**Test.** `a_distress_beacon_reports_once_a_minute`.
