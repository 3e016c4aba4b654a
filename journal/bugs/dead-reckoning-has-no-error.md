# The dead reckoning of a receiver had no error

**Found by** a reading of the journal at c7adeaa.

**Symptom.** Targets kept their accuracy under mode E or GGA quality 6.

**Cause.** An estimated position counted as a measured one.

**Fix.** The error of the targets and of the unit grows by 0.5 m/s from the last measured fix, up to 1 km. The rate is an assumed current of 1 knot, and was not measured.

**Test.** `the_dead_reckoning_of_a_receiver_widens_the_error_of_its_targets`.
