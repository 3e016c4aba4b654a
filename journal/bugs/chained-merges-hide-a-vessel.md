# Many merges by hand hid a vessel that had left

**Found by** the independent test of the fixes of marks after c7adeaa, find 4. c7adeaa has it too.

**Symptom.** With 24 of 64 tracks each merged from three radars, the merged tracks lay on one part with its `accuracy_m`. About half of the merges did not lapse when a vessel left by 1.8 km.

**Cause.** A merge followed its parts only through the inputs that its track had at the close of a cycle. But a picture closes once each track has some data, and a row that follows it is no input of the next. Besides, the parts of many merges at one offset looked like the jump of a misaligned radar, which was then suspended in every second cycle.

**Fix.** A merge also uses the rows of the last two cycles that its track has kept. The sources of a merge are no evidence of a misalignment.

**Wrong guess.** The exemption from the jump test alone: 9 of 18 vessels stayed hidden on real processes.

**Test.** `many_merges_of_three_parts_with_equal_offsets_lapse_when_one_part_leaves`, which fails without either change.
