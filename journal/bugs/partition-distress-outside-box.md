# In a partition, a distress outside the box raised no alarm

**Found by** the independent test of clients at c7adeaa, find 22, and that of recorded runs, find 6.

**Symptom.** Only the partition root had the alarm of a beacon 40 km away.

**Cause.** Each serving node derived the alarms from the tiles that it had fetched.

**Fix.** The partition root puts its alarms into the summary, which every area shares, and leaves the revision unchanged. A serving node takes them as signals. It keeps its own list, since it may know an acknowledgement that the root does not.

**Test.** `a_node_that_fetches_no_tile_of_a_signal_has_its_alarm_even_if_it_skips_its_pictures`.

**Cost.** No format changes. The root and the serving node both need the fix.
