# A picture did not wait for overdue tracks after a lost request

**Found by** `search` seed 51 at bfb3493, as `track_too_old`. It is open.

**Symptom.** Two of three heads died for 3 s on lossy radios. Four tracks were 4 cycles old in one picture, which stated that age. Their data arrived about 15 ms after it was closed.

**Cause.** A picture waits for a stale track only if a request of the previous cycle has made it [overdue](overdue-tracks.md). In cycle 29, the root got neither the radar's request nor its data for these tracks. So the picture of cycle 30 did not wait for them.

**Not tried.** The root could go on awaiting a requested track until the last picture that may lack it. That changes the closing time after many faults, so it needs a new search of all seeds. It would help only if the regular report arrives, and a picture may still close without 0.5% of its tracks.

**Test.** `the_picture_waits_for_an_overdue_track_after_a_lost_request`, an expected failure.
