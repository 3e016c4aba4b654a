# An aircraft that lost its altitude became a ship

**Found by** the independent test of the fixes of inputs and the console.

**Symptom.** After two records with an altitude and three without, a second track stood on the surface at 200 m/s.

**Cause.** The [filter of domains](wild-speed-makes-ship-an-aircraft.md) took the default domain for evidence of a ship.

**Fix.** A record above 40 m/s supports an air track, and two measured heights confirm it at any speed.

**Test.** `an_aircraft_whose_altitude_is_lost_stays_an_air_track`.

**Cost and limits.** A slow target with only one height still returns to the surface, as one record may be wrong.
Two wrong heights make a ship an aircraft.
