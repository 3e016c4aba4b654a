# The last position of a distress beacon was dropped

**Found by** the independent test of the fixes of inputs and the console.

**Symptom.** By the code, a beacon that is first heard after it has lost its GNSS fix had no track.

**Cause and fix.** [Time stamp 63](bug-inoperative-ais-position.md) discarded every position. That of a SART, MOB or EPIRB
(MMSI 970 to 974) is used again, since nothing else shows the casualty.

**Test.** `a_distress_beacon_keeps_its_last_position`.

**Shown as fresh at first.** The message does not tell the age of that position. It is now dated as just stale, without a
velocity, and a beacon gets a track also from a stale fix (`the_last_position_of_a_distress_beacon_is_not_fresh`).
Its `observation_age_s`, 94 s at each message, is no measurement.
`the_repeated_position_of_an_inoperative_beacon_keeps_its_time` is the expected failure. A report has one time for
both the age and the timeout, so by the code the true time alone would end the track of a beacon that still transmits.
