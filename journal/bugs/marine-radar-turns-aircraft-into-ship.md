# A marine radar turned an aircraft into a ship

**Found by** the independent test of clients and connectors. A helicopter with ADS-B entered an air zone without an alarm.

**Cause.** A bound track had the domain of its radars, and a TTM radar reports every target as a ship.

**Fix.** The picture shows an air track if it continues the aircraft's own track at over 15 m/s, or has been faster than 40 m/s with that transponder.

**Rejected.** Taking the domain from any bound transponder would make a ship an aircraft for good, once a helicopter on its deck had fallen silent.

**Test.** `a_helicopter_stays_an_air_track_when_a_marine_radar_finds_it`.

**Limit.** A helicopter that the radar had first stays a surface track until it exceeds 40 m/s. The track has no altitude.

**Regression,** found by the independent test of fusion. At first there was no lower speed. A vessel that the radar first found below a helicopter
was then an air track, and entered a surface zone without an alarm (`a_vessel_that_a_marine_radar_finds_below_a_helicopter_is_a_surface_track`).
Its input equals that of the helicopter's own echo, so the fix is undone at the usual speeds of vessels. The limit is a judgement.

**Open.** A slower helicopter becomes a surface track (`a_slow_helicopter_stays_an_air_track_when_a_marine_radar_finds_it`), and a faster boat below one an air track.
