# An extrapolated heading had no error

**Found by** the independent test of connectors at c7adeaa, find 7, and a comparison with 4375386.

**Symptom.** Five turns at 45°/s gave 8 ghosts. A bearing from before the first heading gave one that was 784 m off.

**Cause.** Above 25°/s, and without a rate, the nearest heading counted as exact.

**Fix.** A fast turn is extrapolated once two intervals show it. The second-order term of the extrapolation, or the whole turn where there is none, widens the error across the bearing.

**Test.** `a_target_stays_one_track_within_its_error_in_a_fast_turn`, `a_bearing_from_before_the_first_heading_starts_no_second_track`.

**Rejected.** Refusing bearings above 25°/s: by calculation the error is already 4° while the measured rate is below that.
