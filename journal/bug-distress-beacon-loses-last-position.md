# The last position of a distress beacon was dropped

**Found by** the independent test of the fixes of inputs and the console.

**Symptom.** By the code, a beacon that is first heard after it has lost its GNSS fix had no track.

**Cause and fix.** [Time stamp 63](bug-inoperative-ais-position.md) discarded every position. That of a SART, MOB or EPIRB
(MMSI 970 to 974) is used again, since nothing else shows the casualty.

**Test.** `a_distress_beacon_keeps_its_last_position`.

**Open.** The message does not tell the age of that position, and a report cannot state an unknown age, so it is shown as
fresh. The expected failure is `the_last_position_of_a_distress_beacon_is_not_fresh`.
