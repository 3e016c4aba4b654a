# A new leader takes a restored source for a reused number (partly fixed)

**Found by** a test of the core, as seed 930086 of the fault search. It was not reproduced on real processes.

**Symptom.** Two tracks listed one source, and one of them ended as `lost` although that source was live.

**Cause.** After a pause of 120 s, the leader bound new sources from reports that preceded the requests of their radars, saved one
picture and lost the lead. A picture holds no first cycle of a source. Without the picture before it, `restore_bindings` assumes
that a source in a track of several began at most `RESTORED_START_CYCLES` after the last request of its radar. The new leader had
served a partition, which had displaced the earlier picture from its 8 recent ones. So the next reports looked like reused
numbers, and it ended the sources and bound them again. One track was a short double. Its sources joined the older track, and it
went on listing one of them as ended.

The first guess was a repeated end of the number's earlier use. The trace shows that `add_new_sources` ended the source.
The seed passes at 2aaffcb, but this logic has not changed since.

**Fixed for a replica that has served a partition.** It keeps its last two global pictures apart from the recent ones, so the bases
of its deltas do not change. That holds one more picture in memory during a partition.
`the_last_two_global_pictures_outlast_a_partition_but_not_their_history` shows it. No simulated run does, since the seed passes anyway.

**Open for a replica that has restarted**, and has no earlier picture in memory. Reading it from the archive was not tried. Taking
each restored source as current binds a number that was really reused to the wrong track.

**Tests.** `a_new_leader_without_the_earlier_picture_lists_each_source_once`, an expected failure, and its passing control with
that picture. Both write the double into the saved picture by hand.
