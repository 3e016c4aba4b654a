# An aircraft that descended in a long gap was duplicated

**Found by** the fault search, seed 7700390.

**Symptom.** After 78 s without data and a descent of 1,560 m, an aircraft had two tracks for 9 cycles.

**Cause.** After 22 s the score allowed only a normal climb rate with a sigma of 5 m/s, although it allows a gradient of 7% in a shorter gap.

**Fix.** A fifth of the long gaps have a climb of that gradient.

**Test.** `an_aircraft_that_descends_during_an_outage_resumes_its_id`, which was an expected failure.

**Cost.** A fast aircraft at another altitude is a likelier successor, if it also lies at the straight prediction.
