# An autopilot without a fix gave a valid position

**Found by** the independent test of connectors at c7adeaa, find 6.

**Symptom.** A target was fresh and 795 m off, without a fault.

**Cause.** GLOBAL_POSITION_INT has no validity, and no other message was read.

**Fix.** A fix type below 2 in GPS_RAW_INT, and in GPS2_RAW if that is streamed, leaves only the heading. So does a position that is unchanged through 30 m of stated travel.

**Test.** `an_autopilot_states_no_position_without_a_fix_of_any_receiver`, `a_position_that_stays_unchanged_at_a_stated_speed_is_frozen`.

**Cost.** An autopilot that navigates without GNSS, and streams GPS_RAW_INT, has no position.
