# Reporting responsibility

## Problem

Radars send 136,000 local tracks for 20,000 targets. The guess was that the best few sources of each target would give a third
of the airtime, and a faster cycle on every radio.

## Who chooses

| option | verdict |
|---|---|
| Each radar, from the positions of its neighbours | A neighbour may be blind to the target, and nobody would notice for a whole audit period. Not built. |
| A bitmap of all sources in each reply | 30 to 60 bytes a reply, and both ends must agree on the list. Not built. |
| **The root, which sends only the changes** | It knows the bindings, and sees a stale track in the cycle in which it happens. Built. |

The choice is greedy in the trace of the fused covariance, since two crossing lines of sight beat the two nearest radars.

## The guess was wrong

Simulated, seed 101, 35 cycles, before the mesh learned to back off. One run each, so a p99 is one cycle and varies by 20 ms on
`reference` and by 200 ms elsewhere. Each cell has p50 / p99 in ms, kB on air, and the accuracy ratio.

| sources of a target | `reference` | `narrowband` | `shared-channel` |
|---|---|---|---|
| all | 100 / 127, 4,428, 0.483 | 275 / 447, 3,840, 0.487 | 287 / 431, 4,445, 0.514 |
| 9, falling to 2 with the load | 101 / 125, 4,412, 0.490 | 340 / 699, 4,172, 0.600 | 269 / 657, 4,658, 0.596 |
| 6, falling to 2 | 101 / 122, 4,313, 0.523 | 285 / 704, 3,879, 0.629 | 250 / 454, 4,575, 0.613 |
| 3, falling to 2, with a request in each cycle | 98 / 127, 4,088, 0.672 | 291 / 459, 3,897, 0.738 | 248 / 525, 4,394, 0.722 |

A count of the bytes by kind of message explains it. In a steady cycle of `reference`, over all hops and without frame headers:

| kind | kB | frames |
|---|---|---|
| radars' reports | 920 | 5,400 |
| heads' reports | 700 | 1,700 |
| label requests and replies | 410 | 3,600 |
| clustering | 130 | 390 |

- Radars' reports cost frames and not rows. A radar still has some track for nearly every head that it served before.
- The cycle waits for the heads' reports at the root radios, and those have one row a target however many sources it has.
- The heads of the corridor lose most of their load and move, which broke `balance` on `narrowband` in all three runs.

So sources are shed only where the radars' own radios are busy, from 40% on. With the load of the neighbours instead, radars near a
root shed sources that relieved nothing: at 1 Mbit/s the accuracy ratio was 0.80 to 0.92, against 0.68 with all sources.

An audit row has no residual and costs 8.5 bytes against 2.3. At one in 11 cycles, the audits of the corridor would cost twice as
much as its two responsible sources, so the period is 33 on a saturated channel.
