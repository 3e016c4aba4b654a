# A slow helicopter with a low pressure altitude stood twice

**Found by** the independent test of clients and connectors: in 50 of 50 pictures, as a surface track with its squawk, and by ADS-B.

**Cause.** An altitude of up to 30 m counted as that of a ship. At 1,030 hPa, a pressure altitude of -30 m is 110 m above the sea.

**Fix.** For a sensor that watches the air, a record with a squawk and a barometric altitude is an air observation.
A warship can have a squawk, so this excludes an altitude of 0, which may be a default, and `domain = "surface"`.

**Cost.** A taxiing aircraft without the SFC flag is an air track at sea level too, as it already was on a higher airfield.

**Test.** `a_slow_track_with_a_squawk_and_a_low_pressure_altitude_is_an_aircraft`.

**Regression, open,** found by the independent test of the inputs. A ship with a squawk and a pressure altitude of -100 ft is an air track, and stands twice
with its AIS (`a_ship_with_a_mode_c_altitude_is_a_surface_track`). Its record equals that of a hovering helicopter. The fix stays, because Mode C is usual
on helicopters and rare on ships, and such a ship already was an air track whenever low pressure put it above 30 m.
