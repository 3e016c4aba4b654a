# A slow helicopter with a low pressure altitude is duplicated

**Found by** the independent test of clients and connectors: in 50 of 50 pictures, as a surface track with its squawk, and by ADS-B.

**Cause.** An altitude of up to 30 m counted as that of a ship. At 1,030 hPa, a pressure altitude of -30 m is 110 m above the sea.

**Failed attempt, undone.** For a sensor that watches the air, a record with a squawk and a nonzero barometric altitude counted as an aircraft. That removed the double, but the independent test of the inputs found two new ones, each in 30 of 30 pictures: a ship with Mode C and AIS, whose record equals that of a hovering helicopter, and a helicopter that a second radar holds by primary plots only.

**Tests.** The expected failure `a_slow_track_with_a_squawk_and_a_low_pressure_altitude_is_an_aircraft`, and `a_ship_with_a_mode_c_altitude_is_a_surface_track`.
