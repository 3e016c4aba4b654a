# The console lost a selection across a jump

Found by the independent console test. After a jump past a merge, an end or a healing, the track was only "Not in this picture", with bearings from present radars to its old position.

**Cause.** The selection saw only the ends in the pictures that were shown.

**Fix.** The archive is asked for the skipped ends, and the live feed records which global IDs continue those of a partition. An absent track has no bearings. It costs one request for each lost track.

**Test.** `web/tests/readings.test.ts`, "a selection follows a merge and an end…", which fails without the fix.
