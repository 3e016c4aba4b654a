# An uploaded partition missed three kinds of entry

**Found by** the independent test of the fixes of alarms, finds 4 and 5.

**Symptom.** No alarm came for a zone that was drawn during the segment, for a dropped track that departed and crossed a zone, or for a boat that left its zone and returned.

**Cause.** The replay kept the zones and drops of the segment's start. The leader skipped a lasting entry of any occupant, although the global picture had frozen that occupant at the cut.

**Fix.** The replay takes the zones of the segment's end, each from the cycle of its edit, and lets drops lapse. An entry of a track that was an occupant at the segment's start is not lasting, so only an alarm within 10 s replaces it.

**Test.** `a_zone_that_is_drawn_during_a_segment_applies_from_its_cycle`, `a_dropped_track_that_departs_in_a_partition_raises_its_entry`, `an_occupant_that_leaves_and_returns_in_a_partition_raises_an_entry`.

**Cost.** One more saved picture is read for each segment. A return can alarm twice if the global track expires before the partition heals.
