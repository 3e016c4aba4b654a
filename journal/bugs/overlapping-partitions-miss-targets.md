# A second partition lacks targets after 5 cycles

**Found by** the fault search, as seed 960036. Seed 960395 has the same kinds, during a long jam.

**Symptom.** The first judged picture of a partition lacks 22 targets and 405 sources. The next one has them.

**Cause.** That picture is the serving radar's own. The first guess was a slow election, but the partition root built pictures from
2.6 s after the cut. It sent the radar three in turn, of 3.4 to 4.4 kB, and none arrived over the busy shared channel. So the
radar's last picture became overdue. At 2 Mbit/s such a reply lives for 0.8 s, and a transfer waits about as long for a lost status.
Which fragments were lost is not traced.

Seeds 5 and 23 of the scenario fail in the same way. On seed 3 three pictures arrived in time and were not served, for a reason that
is not traced. Seeds 9 and 21 lack sources in the first partition, and are not traced either.

**Tried and not kept**, both for the first picture of a partition that a radar pulls:

| change | failing seeds before | after |
|---|---|---|
| The priority of tracks | 14 of 48 | 14 |
| A lifetime that is 1.5 s longer | 44 of 144 | 25, one with the new kind `track_too_old` |

The longer lifetime also makes the root ignore a repeated request for longer, so a lost reply of one packet would delay the first
partial picture. That cost was not measured. A shorter status timeout for small transfers was not tried.

**The cause of the remaining seeds.** The scenario jams the partition root at 50% for 3 s. It dropped its candidacy and made the lowest one, under a new scope.
Its radars kept the old candidacy until it expired, got no pictures of that scope, and then elected the same root under a third. A jammed root now changes only its rank.

| seeds 100 to 219 | hold |
|---|---|
| 720449a9 | 115 |
| the new tree | 114 |
| the new tree, and the root keeps its scope | 120 |

**Tests.** `a_jammed_partition_root_is_replaced`, and the budget of `overlapping_partitions`.
