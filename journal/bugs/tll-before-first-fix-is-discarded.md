# A TLL target appeared one scan late if it preceded the first fix

**Found by** a regression case that failed in 1 of 8 runs, also on c7adeaa.

**Symptom.** The first of eight pictures lacked the target.

**Cause.** A position without own position was discarded, although it is geodetic, and the velocity needs three.

**Fix.** It enters the history of the velocity.

**Test.** `a_tll_position_from_before_the_first_fix_counts_for_the_velocity`.
