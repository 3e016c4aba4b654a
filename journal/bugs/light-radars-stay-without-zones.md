# A line of light radars stayed without zones for good

**Found by** a sweep of `radar_line`, seed 5: from cycle 7 to the end, one radar was the fallback head, and the replica combined half of all tracks.

**Causes.**

1. A radar with a low score founds no zone while the network has heads, and the totals counted the fallback head. So once all zones had ended, none was founded.
2. A zone ends only after three light cycles, but a new coordinator knew none of them. Two zones were handed over in the cycle in which their radars waited for labels, and each ended as dispensable.

**Fix.** A head states in its summary that it is only the fallback head, and the totals leave it out. A new coordinator starts from the advertised load.

**Test.** `a_line_of_light_radars_founds_zones_beside_the_fallback_head`, which restarts all heads. Of its seeds 1 to 12, 4 stayed without zones before, and none does now.

**Cost.** A field in the summary, which c7adeaa skips.
