# Ships on an exact grid give a false correction

**Found by** the independent restore test.

**Symptom.** Without a fault, a healthy radar is corrected by 7 km and ships merge, in 2 of 2 runs with a 5 km grid. Release aedcfb8 does the same. Irregular positions and courses pass.

**Cause.** Not traced.

**Open.** No fix was tried.

**Test.** None. A similar grid in virtual time gave no correction.
