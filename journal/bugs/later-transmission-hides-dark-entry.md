# A later transmission hid a dark entry in a partition

**Found by** the independent test of the fixes of alarms. It was the cost of [an earlier fix](late-entry-for-ship-heard-elsewhere.md).

**Symptom.** A vessel crossed a `not_transmitting` zone with its AIS off while its radar was cut off. No entry was saved.

**Cause.** The replay asked only the global picture at the end of the segment, where the vessel transmitted again.

**Fix.** The global picture of the entry's own cycle must not show it as silent either.

**Test.** `a_ship_that_transmits_again_after_a_dark_crossing_in_a_partition_raises_an_entry`.

**Cost.** One read of the archive for each picture with such an entry.
