# A new leader replaced the fix of a carried track with an older one

**Found by** the stricter check of ages: `wrong_age` in seed 7 of `tour`.

**Symptom.** ADS-B carried an aircraft that its radar had lost. After a failover, the track went from fresh to 5 cycles stale.

**Cause.** A new leader took the first fix that arrived for any track with sources, since a fix that is restored from radar data has the time of the radars. Here the restored fix was the transmitter's own, and another receiver reported one that was 14 s older.

**Fix.** Only a fix that is restored from radar data yields to an older one. The first guess, a transponder that disagrees, was wrong.

**Test.** `a_new_leader_does_not_replace_the_fix_of_a_carried_track_with_an_older_one`.

**Cost.** None.
