# A long line of radars keeps changing its heads

**Open in part**; see [later causes](distant-zones-misjudge-their-load.md). **Found by** the recorded core test, on real processes and without a fault. With 36 radars in a
line and the roots at one end, the heads changed in 28% to 71% of the cycles, and the load ratio reached 1.89.
It is no regression: in 60 simulated cycles, 4 of 6 seeds fail, as with aedcfb8.

**Cause, in the one traced run.** One zone spans the line, with a hop limit of 36. Its coordinator handed over, and 3.5 s later a head
12 hops from the successor took the zone over as silent. News of an advertiser takes up to half a second a hop, and `TAKEOVER_DELAY`
ignores the distance. For 6 cycles, two coordinators then counted each other's heads as dead and cut rival tables.

**Attempts.** Overloaded cycles on 12 seeds of 60 cycles, without loss:

| variant | cycles | failing seeds |
|---|---|---|
| unchanged | 23 | 6 |
| `is_misplaced` is ignored (a wrong guess) | 23 | 6 |
| a takeover waits 250 ms longer for each hop beyond six | 7 | 4 |
| both | 6 | 3 |

The longer wait was not kept. A third of the seeds still fail, for a cause that was not traced, and it delays the replacement of a dead
coordinator by up to 7.5 s, whose effect was not measured. Not tried: a zone that divides when it spans too many hops.
