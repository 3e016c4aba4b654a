# Another aircraft resumes a track that a transponder carries

**Found by** a sweep of `tour`, as seed 960019 (`transponder_id_changed`).

**Symptom.** An aircraft left the radars' range, and ADS-B carried its track with a fix every second. After 6 s, the new source of
an aircraft on the opposite course, 2.4 km away, resumed that track and took its ID. The first aircraft got a new one.

**Cause.** The transponder steered the prediction of the radar track, but left its observation age. The score so allowed for a sharp
turn of 6 s, which the fixes ruled out.

**Fix.** In an association, a carried track has the age of the fix, and the fix's errors in addition to its own. The ages in the
picture are unchanged. So is the rule after 22 s, which has its own model.

**Limit.** A transponder carries a track only from its third cycle without data. In the test, a fix that was 3 s old still let an
aircraft resume the track 890 m away, after a turn of 80°.

**Tests.** `another_aircraft_does_not_resume_a_track_that_a_transponder_carries`, and as its control
`a_turning_aircraft_resumes_the_track_that_its_transponder_carries`.
