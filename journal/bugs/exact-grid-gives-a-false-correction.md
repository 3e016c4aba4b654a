# Ships on an exact grid give a false correction

**Found by** the independent restore test.

**Symptom.** Without a fault, a healthy radar is corrected by 7 km and ships merge, in 2 of 2 runs with a 5 km grid. Release aedcfb8 does the same. Irregular positions and courses pass.

**Cause.** Not traced.

**Narrowed.** A correction now needs two independent references, so the overlap of two radars moves neither.

**Test.** `the_parts_of_an_exact_grid_give_no_correction` splits exact grids between one radar and two others. The original case was never reproduced in virtual time.
