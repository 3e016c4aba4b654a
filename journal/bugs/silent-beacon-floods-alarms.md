# A silent beacon raised an alarm every second

**Found by** the independent test of edge cases at c7adeaa, find 3.

**Symptom.** With `stale_limit_s = 30`, a SART that was switched off got 19 IDs and 18 alarms in 37 s.

**Cause.** A node repeats a fix for six intervals, which can outlast the track. The root refused only older fixes of an expired address, and not the same one.

**Fix.** It refuses a fix that was not heard after the last one. Refusing to publish any expired beacon was rejected: one that only a cut-off node has heard must raise its alarm once.

**Test.** `a_beacon_that_has_expired_returns_only_with_a_new_fix`.
