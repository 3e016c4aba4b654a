# Flags that qualify a value were not read

**Found by** the independent test of connectors at c7adeaa, finds 9, 11, 15 and 19, and a lead.

**Symptom.** An AIS aircraft above 4,094 m was doubled. A CAT021 position that had failed its check was shown. CAT048 targets were 46 km too near, or 3 km too far. A CAT010 aircraft was a ship.

**Cause.** The decoders ignored saturation, IPC, ERR, TCC and I010/091.

**Fix.** They are read. [The list](../sensor-validity.md#what-the-decoders-ignore) has what is still ignored.

**Test.** `a_saturated_ais_value_is_no_measurement`, `cat021_reads_the_size_code_of_edition_2_1_and_the_independent_position_check`, `cat048_flags_select_the_range_the_plane_and_the_altitude`, `a_cat010_target_with_only_a_measured_height_is_an_aircraft`.
