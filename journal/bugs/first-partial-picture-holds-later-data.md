# The first picture of a partition holds data of the next cycle

**Found by** a sweep of `tour`, as seed 960000 (`not_fresh`).

**Symptom.** The tracks of the second partial picture lay on the dead reckoning of the first, with an age of 0.

**Cause.** The partition root started 6 ms before cycle 58, and fixed 57 as the cycle of its urgent first picture. It closed that
after the reports of 58 had arrived, and predicted them backwards.

**Fix.** The urgent picture has the cycle of the newest report. It closes at the same time as before.

**Wrong guesses.** That the radars had reported their lists twice, and that the checker had to skip this pair of pictures.

**Test.** `partition_root_before_cycle_start`. It depends on the timing of the election.
