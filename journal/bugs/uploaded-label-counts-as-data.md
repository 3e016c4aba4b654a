# An uploaded label counted as data, or as an ID

**Found by** the independent test of fusion at c7adeaa, finds 1, 4 and 10.

**Symptom.** With a failed feed, a radar's AIS ships were missing from its partition, and ashore they never expired. Moored ships that a partition had heard first were duplicated after healing, until their next fix.

**Cause.** An upload binds a source, or pins a track, before there is any data. A partition then waited for that source without testing its feed. The expiry of a transmitter left a track with sources to the expiry of radar data, of which there was none. And the binding of a transmitter treated the empty track of a partition's label as one whose ID must survive.

**Fix.** The wait needs a current source. A track without radar data expires with its transmitter. A track without an ID and without sources binds as a new transmitter does.

**Tests.** In `crates/fusion/tests/transponders/partitions.rs`: `a_partition_shows_a_ship_whose_radar_has_lost_its_feed`, `a_ship_expires_although_a_radar_without_a_feed_still_has_its_label` and `a_ship_that_was_first_heard_in_a_partition_joins_its_radar_track_before_its_next_fix`. All failed before.
