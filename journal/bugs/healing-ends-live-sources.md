# The healing of a long partition unlisted live sources, or listed them twice

**Found by** the independent test of scenarios, with aircraft that cross the cut.

**First cause.** Both sides had given one ID to different targets. An uploaded label then ended the radar's other source
in that track, although it was alive. The next upload did the reverse, so one of the two was unlisted for up to 5 cycles.
The global scope now keeps the live source and revokes the label, and the radar reports that track as new.

**Second cause.** A late end made a track forget all its other ended sources. If the radar had reused the number, the
track was left with only a name of another target, and then ended as `lost`. It now keeps the sources that ended in the
last 3 cycles. Keeping those of 4 cycles made ghosts in 3 of 16 seeds.

| `long_partition.toml` | before, 16 seeds | after, 32 seeds |
|---|---|---|
| `source_listed_twice` | 5 | 0 |
| `source_unlisted` | 1 | 0 |
| `untrue_end_reason` | 5 | 1, from a false merge |

**Tests.** `a_label_that_a_partition_gave_to_another_source_of_the_radar_displaces_no_live_source`,
`a_track_whose_last_end_arrives_late_lists_no_reused_number`.

**Protocol.** A label of 0 in a reply revokes the label.
