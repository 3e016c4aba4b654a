# The last position of a distress beacon was dropped

**Found by** the independent test of the fixes of inputs and the console.

**Symptom.** By the code, a beacon that is first heard after it has lost its GNSS fix had no track.

**Cause and fix.** [Time stamp 63](inoperative-ais-position.md) discarded every position. That of a SART, MOB or EPIRB
(MMSI 970 to 974) is used again, since nothing else shows the casualty.

**Test.** `a_distress_beacon_keeps_its_last_position`.

**Shown as fresh at first.** The message does not tell the age of that position. It is now dated as just stale, without a
velocity, and a beacon gets a track also from a stale fix (`a_distress_beacon_without_a_fresh_position_has_one_stale_track`).

**Misdated, lost early and without an alarm.** Each message was dated 94 s before its arrival. So the age never grew, the
timeout came 94 s early, and a zone ignored the stale track. A fix now says that it is inoperative, and the root advances only
the time at which it heard the beacon. A zone tests a stale beacon that is not dead reckoned. The tests are
`the_repeated_position_of_an_inoperative_beacon_keeps_its_time_and_its_track` and
`a_distress_beacon_that_is_stale_from_its_start_raises_one_entry_alarm`. A fix has one byte more.
No message tells the age of a position that was never heard as valid. It starts at 94 s.

**Open.** That breaks the definition of `observation_age_s`. A true answer needs a value for an unknown age in the API and the
archive, which was not tried. The expected failure is `a_beacon_that_was_never_heard_with_a_valid_fix_does_not_understate_its_age`.
