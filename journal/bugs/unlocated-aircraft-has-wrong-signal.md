# An aircraft without a position always signalled `emergency`

**Found by** the independent test of the last six fixes after c7adeaa, find 3.

**Symptom.** Squawks 7500 and 7600 raised `unlocated_distress` with `signal: emergency`, and a change to 7700 raised no alarm.

**Cause.** The signal was derived from the address, as for a beacon.

**Fix.** Two spare bits beside the ICAO address state it, so each signal has its own alarm.

**Test.** `an_aircraft_without_a_position_is_listed_with_the_signal_of_its_squawk`.
