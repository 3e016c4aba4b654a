# After a long partition, old track ends kept radars from rejoining

**Found by** the independent fusion test.

**Symptom.** Eight radars behind a relay of 1 Mbit/s were not watching a minute after the partition had healed.

**Cause.** A radar kept every end until a global reply, up to 16,384, and sent all of them in one request each
cycle. Those of several radars expired together before any was complete.

**Fix.** The assumption that another merge may need every end was wrong: it cannot know a track that began and
ended in this partition. Such an end is dropped after 10 cycles. What remains is bounded by the tracks that the
radar held at each change of scope. Paging alone would still have taken many cycles to deliver useless ends.

**Test.** `a_radar_rejoins_without_the_ends_of_tracks_that_only_its_partition_knew`.

The upload of labels was paged later: see [surge-leaves-ghosts.md](surge-leaves-ghosts.md).
