# A failover within its cycle

## Problem

A new leader was elected 220 ms after the failure, then restored the registry, and then waited with
deadlines that knew nothing of the network. `failures` had a simulated p99 of 250 ms, and `blackout`
427 ms.

## Changes

Simulated on `reference` with separate channels, one run each. The times are those at which the cycle
was closed.

| change | its own gain |
|---|---|
| A tick of 10 ms on a backbone, which the codec thread allows | The election takes at most 130 ms in 20 seeds, where the test had allowed 320 |
| With it, a new leader inherits the arrival times that it measured as a follower, and closes at once when nothing is missing | The leader's death in `failures`: 223 to 187 ms. Its pause: 219 to 168 ms. What remains is the rerouting of the reports that were sent to its radio |
| The standby merge | None on virtual time. It takes the restoration out of the failover: about 1 s of CPU at 300,000 tracks on a loaded machine, which is longer than the idle half of a cycle |
| A returning replica asks a quarter of the heads for full reports in each cycle | The worst cycle after each of four returns: 244, 228, 235, 199 ms to 152, 147, 183 and under 125 ms. Other work lies between the two runs |

The last one was a surprise. The cycle after a replica's *return* was slower than that of its death.
I blamed the routes to the new gateway, but the follower had asked all 50 heads for full reports at once.

With real processes on a quiet 32-core machine, 32 cycles of `reference` with one kill and one pause of
the leader, alternating on three seeds. These figures are of all changes together, and of other work:

| ms | p99 | longest gap |
|---|---|---|
| before | 323, 328, 295 | 1,244, 1,203, 1,203 |
| after | 312, 233, 218 | 1,175, 1,126, 1,128 |

None of these runs had an election without a fault.

| option for the standby | verdict |
|---|---|
| **Restore each saved picture in the idle half of the cycle** | Built. It is the merge that a failover would have built, so it adds no rule. It costs each follower one restoration a cycle, and the leader's memory |
| Feed every report to a registry on each follower | Not built. Its bindings would drift from the leader's, which sees other late reports and all requests |

The simulator runs the standby only in scenarios with `[stress]`, which includes every seed of the search.

## What still makes cycles slow

The time by which a share of a cycle's tracks had reached the leader, in ms, before these changes. In
a quiet cycle 99% have arrived after 87 ms.

| scenario and cycle | event | 90% | 99% | closed, before and after |
|---|---|---|---|---|
| `failures` 20, 21, 24 | three heads are dead | 85 to 96 | 166 to 229 | at most 167, 187 |
| 110 | a corner is cut off, and its tracks are awaited | 72 | 141 | 222, 346 |
| 145, 147, 148 | two replicas and 28% of the tracks are cut off; the first picture waits 420 ms for them | 181 to 258 | 296 to 343 | 444, 420 |
| 180 | 60 radars die | 141 | 226 | 235, 324 |
| 191 | they restart, and every source is new | 263 | 327 | 410, 408 |
| `blackout` 92 | 15 heads die | 205 | 363 | 699, 705 |
| 93 to 98 | their regions' reports take detours | 128 to 190 | 166 to 385 | 248 to 420, 309 and 462 at worst |
| 103 | they restart | 185 | 241 | 325, 322 |

The p99 of these runs is about their third-slowest cycle, and the root tier causes none of the slowest.
So it did not improve: 250 to 357 ms on `failures` and 427 to 467 ms on `blackout`, with other changes to
the reports in between. Even a leader that closed at the 99% mark would have about 300 ms on both.
The room is in the repair of routes and regions, and in telling cut-off tracks from late ones.

## The cycles after a failover

The cycle of the failover was not the only slow one. With a kill of the leader for 6 s and a pause for 4 s, 12 and 10 of the 21 cycles from the kill on closed
after 125 ms, simulated on seeds 101 and 102. The sum of the head loads and the bytes of the heads' reports showed why. A quiet cycle has 107,000 local tracks and 55 kB.

| cycles after the fault | observation | cause | change |
|---|---|---|---|
| 1 to 3 | 130,000 local tracks. The coordinators cut for that load and then cut back, and each cut made a cycle of 100 to 140 kB | The first assignment of [responsibility](reporting-responsibility.md) precedes the radars' requests. It knew no radar's errors, so it made every source responsible | After its first picture a new leader only recalls the sources of stale tracks. The load stays at 107,000, and the cuts are gone |
| 1 | 75 kB, of which the 10 heads of the corridor sent 6.5 bytes a row instead of 2.5 | A head that combined a few overdue tracks of its own discarded all its bases | Only a radar that is no head does so |
| 1 | Up to 19 reports set out for the dead gateway | Two missed rounds of beacons cost its route only two hops | They cost eight |
| of the return | Up to 20 reports went to the returned gateway, and then to another | Its first hello revives its route before its links work | It is avoided for 300 ms |
| 1 after the return | It got 34 kB, and its neighbour 4. The cycle closed at 181 ms | It states a load of zero | For 2.5 s it counts as loaded like the busiest |
| 1 after the end of a pause | 1,110 tracks never arrived | The resumed node acknowledged frames of up to 2 s ago. Its neighbours took that for a queue, and their timeouts grew as long | A frame that has waited in a pause is not acknowledged. No track was missing in that cycle then |
| 1 to 4 after the return | 70 to 100 kB | A quarter of the heads send full reports in each | An eighth do: 68 to 77 kB |

With the first, third, fourth and last of these and the [failure notices](failure-detection.md), 3 and 2 of the 21 cycles closed after 125 ms. They were measured together,
and each is recognized by its own observation.

The last change has a cost, which I had guessed wrongly. A returned replica is not the last to be elected but the first, if its ID is the lowest. When the leader
failed again 6 s after the return, it lacked the bases of a third of the heads, and closed that cycle at 210 and 252 ms instead of 170. That window is now 8 cycles and was 4.
Sending the bases over the backbone would close it, and is not built.

On real processes the new leader was elected after 100 to 107 ms. It took in the kept reports in 21 ms and closed in 12, but needed 84 and 42 ms in a run in which it led for the first time. That difference is not traced.

## On real processes

`reference` for 76 cycles with five faults of `failures`, on a quiet host of 32 cores, alternately on seeds 7301 to 7303. The later build has the changes above and the
failure notices with a quorum of 3. These are the times at which the last client had the picture, in ms.

| cycle | before | after | what remains |
|---|---|---|---|
| three heads die | 225, 190, 214 | 190, 169, 182 | the wait until the deadline for tracks that only they held |
| the leader dies | 210, 231, 224 | 209, 173, 192 | the election, and the reports for its radio |
| the leader pauses | 273, 275, 282 | 247, 250, 272 | the close is at 161 to 190. One client waits for the paused root for 50 ms more |
| cycles over 160 ms, of the 31 from the leader's death on | 14, 7, 4 | 5, 3, 4 | |
| 60 radars die | 222, 246, 235 | 280, 191, 232 | not traced |
| they restart | 241, 257, 201 | 228, 206, 209 | the root waited for their first lists, which a radar withholds. It no longer does, which was not timed |
| the next cycle | 527, 251, 307 | 457, 256, 353 | 9,000 new sources: the close is at 208 to 316, and their association and saving take 48 to 141 more |
| a corner is cut off | 276, 299, 292 | 282, 264, 271 | the regular deadline, and 6 ms for each 1% that is cut off |
| p99 of the run | 511, 298, 307 | 449, 261, 349 | the slowest cycle of 66 |

So the p99 of such a run has not improved. Real processes are slower than the simulator in two steps, also without a fault: the reports arrive about 25 ms later, and
the picture takes 20 ms from the close to the client instead of 5. A cycle that waits for tracks which cannot come closes at 1.4 times the usual arrival time, so the first
step counts 35 ms there. That explains about 50 of the 70 ms between the two. The rest is computing in the cycles of a burst or a takeover.

Open: 1.7 s after a pause of three heads has ended, one frame of another head arrived 700 ms late, in two of five simulated cases. It is not traced.

## The whole scenario

`trackmesh simulate failures --duration-s 280`, at b0aae58e and with all of the above and the other work of that day. Every promise held in the later runs.

| seed | p99, ms | p99.9 | deferred | the twelve slowest closes |
|---|---|---|---|---|
| 101, before | 206 | 1,146 | 0.164% | 267 down to 164 |
| 101, after | 197 | 273 | 0.084% | 250 down to 140 |
| 102, before | 185 | 271 | 0.033% | 216 down to 151 |
| 102, after | 187 | 271 | 0.008% | 216 down to 132 |

No cycle of a dead head or leader closes after 149 ms any more, but the p99 has hardly moved, since other cycles set it:

| cycle | close, ms | what the root waits for |
|---|---|---|
| 145: 28% of the tracks are cut off | 216, 219 | The regular deadline and 90 ms. No node can state which tracks are behind the cut, and others still arrive |
| 110: a corner is cut off | 182, 192 | The same, with a shorter wait |
| 134: four cycles after that heals, on seed 101 | 250 | Radars have no route to their heads in the joined table. In a traced run, 124 reports took detours |
| 191: 60 radars have restarted | 163, 187 | 9,000 new sources, in 140 kB of head reports |

Open, and not traced: on seed 101, cycle 213 closed without 1,411 tracks, three cycles after a follower returned.
