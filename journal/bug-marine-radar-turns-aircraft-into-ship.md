# A marine radar turned an aircraft into a ship

**Found by** the independent test of clients and connectors. A helicopter with ADS-B entered an air zone without an alarm.

**Cause.** A bound track had the domain of its radars, and a TTM radar reports every target as a ship.

**Fix.** The picture shows an air track if it continues the aircraft's own track, or has been faster than 40 m/s with that transponder.

**Rejected.** Taking the domain from any bound transponder would make a ship an aircraft for good, once a helicopter on its deck had fallen silent.

**Test.** `a_helicopter_stays_an_air_track_when_a_marine_radar_finds_it`.

**Limit.** A helicopter that the radar had first stays a surface track until it exceeds 40 m/s. The track has no altitude.
