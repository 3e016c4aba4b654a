# A partition reported `lost` for targets that radars still held

**Found by** the independent record check, in a partition that outlasted `stale_limit_s`. Tracks with several sources, all on the other side, ended as `lost` instead of `expired`.

**Cause.** The root merge forgets the source of a long-silent radar if its track has another. In a partition, the end of a source also drops the others if they are all outside, so the track had no source left.

**Fix.** A silent source is forgotten only if the track has another inside the partition.

**Test.** `a_track_whose_sources_are_all_outside_the_partition_expires`.

**Cost.** None.
