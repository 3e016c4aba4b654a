# After a failover, a reused track number took an ID

**Found by** the independent record test.

**Symptom.** A radar was cut off, lost a ship and reused its number. After a failover and the healing, the ID and its mark were on
a ship 15 km away.

**Cause.** A picture holds no first cycle of a source. `restore_bindings` estimated one, and used it for two questions that need
opposite bounds: whether an end is that of this source, and whether a reported source is a later one.

| wrong assumption | fix |
|---|---|
| The data of a track with one source is that source's. Here it was from another radar's ended source. | It counts only if the track has an observation after the radar's last request. |
| The sources of a track that is new in the picture were all alive in its cycle. | `end_margin_cycles` accepts their earlier ends. |
| A restored source can have begun 3 cycles after the last request, also if that is after the picture. | `start_margin_cycles` stops at the picture. |
| A source that began within that margin is the restored one. Its report precedes the request with the end, so it moved the track and then resumed it. | Its data is dropped until a request has stated the ends before its start. |

The sweep of the tests found the last three. Ending each doubtful binding at once was rejected, because it makes
[restored-source-taken-for-reused.md](restored-source-taken-for-reused.md) more frequent.

**Cost.** A source that began 2 or 3 cycles after its radar's last request gives a new root merge no data until the next request.

**Tests.** `a_number_that_is_reused_during_a_cut_takes_no_id_after_a_failover` moved an ID in 2,763 of 42,240 cases, and
`a_reused_number_does_not_take_an_id_that_is_new_in_the_saved_picture` in 584 of 15,840. Now none does. They run every 11th case.

**Open.** If reports arrive while requests are lost, the picture can list the second use of a number in a track of several sources.
The late end of the first use then unlists that source until its next report. No ID changes in 6,300 cases. The picture would have
to hold the first cycle of such a source. `a_late_end_of_an_earlier_use_does_not_end_one_of_two_sources_of_a_restored_track` is an
expected failure.
