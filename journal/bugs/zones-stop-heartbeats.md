# Zones at their limits caused endless elections

**Found by** the independent test of limits at c7adeaa, find 4.

**Symptom.** 64 alarm zones and 20 zones with a trigger over 20,000 tracks gave 23 pictures and 18 new leaders in 45 s.

**Cause.** The leader's event loop waited for the evaluation, and tested every path against every edge, so its heartbeats stopped. The evaluation also shared a thread with the decoding of entries, and rebuilt the episodes of all zones for each picture.

**Fix.** The job that closes the cycle does both. The evaluation has its own thread, a raster answers most tests of a polygon, and a picture touches only the episodes of the zones that it tests.

**Test.** The original case on real processes, and `a_raster_changes_no_answer`. No test in the repository shows which thread does the work.

**Cost and limits.** The time of the alarm zones is still proportional to tracks times zones, and to the edges for a track near a border. It delays pictures, and omits nothing.
