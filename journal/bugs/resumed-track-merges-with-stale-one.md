# A resumed track merged with the stale track of another aircraft

**Found by** the sweep of `long_partition`: `id_changed` on seed 39, when the partition healed.

**Cause.** An aircraft was rightly recognized after 68 s. Its new source was still tentative, and carried the stale sources of its track. The associator gave that element the past of the new source, so it seemed never to have coexisted with other tracks. It merged with another stale track at a score of 0.1. The wrong alias surfaced 42 s later, when the radars uploaded their labels.

**Fix.** An element with several sources has the past of its track.

**Test.** `a_resumed_track_does_not_merge_with_a_stale_one_that_it_has_coexisted_with`. Seed 39 passes.

**Cost.** None.
