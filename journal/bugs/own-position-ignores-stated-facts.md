# The own position ignored three stated facts

**Found by** the independent test of the sensor fixes.

**Symptom.** A unit without a fix was 5 s too young. A GGA that froze before the start was a fixed site, although VTG stated a speed. A ship at 1,852 m from a drone at 1,000 m was 293 m too far out.

**Cause.** Dead reckoning counted as a fix, a speed counted only in the sentence of the position, and the altitude of MAVLink was not read.

**Fix.** A unit has the time of its last fix once the next is overdue. Any speed of a sender shows that it is no fixed site. The altitude of the platform is the default height of its antenna.

**Test.** `the_position_of_a_unit_has_its_true_age_once_a_fix_is_overdue`, `a_constant_fix_is_frozen_if_its_sender_states_a_speed_in_another_sentence`, `the_altitude_of_a_drone_corrects_a_slant_range`.

**Cost.** The age of a unit can still be too low by one interval of its fixes.
