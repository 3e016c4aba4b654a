# An aircraft without an altitude was duplicated

**Found by** the independent test of clients and connectors: in 50 of 50 pictures, once as a surface track at 200 m/s.

**Cause.** A CAT062 record without an altitude had the default domain at any speed. The root joins such a surface track to an aircraft
only if its radar watches no air, so one airliner with a flight level prevented that.

**Fix.** For a sensor that watches the air, a record above 80 m/s is an air observation.
The limit was at first 40 m/s, which [turned ships into aircraft](initial-speed-turns-ship-into-aircraft.md).

**Rejected.** With that rule for every sensor, one wild speed would give a marine radar the air domain for good. It would claim
coverage of the air, and its slow helicopters would be duplicated.

**Test.** `a_fast_track_without_an_altitude_is_an_aircraft_if_its_radar_watches_the_air`.

**Open.** The records of a slower aircraft equal those of a fast boat, or of a new track of a ship (`a_slow_aircraft_without_an_altitude_is_an_air_track`).
