# What only a partition saw raised no saved alarm

**Found by** the reading of the journal at c7adeaa, rows 12 and 13.

**Symptom.** A distress that ceased, or a track that crossed a zone, before the partition healed was never saved or posted.

**Cause.** Only global pictures were evaluated.

**Fix.** A root replays each uploaded segment, and the leader saves what is new; see [the design](../late-alarms.md).

**Test.** The tests of `annotations/tests/late_alarms.rs`, `a_segment_stays_unreported_and_on_its_radar_until_its_alarms_are_saved`, `an_entry_that_only_a_partition_saw_is_saved_after_healing_and_posted_from_a_radar`.

**Cost.** A new kind of edit, which a leader of c7adeaa ignores. The radar keeps the segment until a leader has saved its alarms.
