# Ships on an exact grid give a false correction

**Found by** the independent restore test.

**Symptom.** Without a fault, a healthy radar is corrected by 7 km and ships merge, in 2 of 2 runs with a 5 km grid. Release aedcfb8 does the same. Irregular positions and courses pass.

**Cause.** Only a rival transform showed a pattern. A small part of a grid, with a gap or a ragged edge, can fit another part in only one way.
A sweep that splits exact grids between one radar and two others gave 3 such corrections in 1,000 layouts, so two references do not prevent it. The original run was not repeated.

**Fix.** Matches whose references all belong to equidistant rows or parallelograms, within 7% of the spacing, count as a pattern without a rival.
None of 3,000 layouts has a correction. In random traffic and on loose grids, 290 of 300 faults are corrected, as before.

**Open.** With a spacing of about 550 m, the edges of the two parts can be bound to each other, and move the bias estimates by up to 2.5°. 16 of the 3,000 layouts have tracks beyond 3 `accuracy_m`.

**Tests.** `the_congruent_parts_of_a_small_grid_give_no_correction`, `the_parts_of_an_exact_grid_give_no_correction`.
