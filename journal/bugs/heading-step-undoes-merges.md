# A step in a radar's heading undid merges by hand

**Found by** the independent test of the last six fixes after c7adeaa, find 2. It was a regression of [an earlier fix](chained-merges-hide-a-vessel.md).

**Symptom.** A radar's heading stepped by 10°, and was corrected within 2 s. All 4 merges that had one of its sources lapsed.

**Cause.** The sources of a merge bypassed the jump test, so their faulty rows counted as a divergence of the parts.

**Fix.** Those rows wait with the other jumps of their radar, and are dropped or used with them. They are still no evidence of a misalignment.

**Test.** `a_merge_outlasts_a_step_in_the_heading_of_one_of_its_radars`.
