# Fewer bytes for reports and replies

## Problem

On `narrowband`, rows reach the root at a constant rate from 60 ms until the cycle closes, so the bytes of the heads' reports set the
track age. And `reference` puts 4.5 MB on air a cycle, against a target of 1.5. All figures are simulated.

## Where a head's bytes went

The unencoded reports of one steady cycle of `narrowband` were recorded, and encoded again by each variant. The first reports of the
heads had 21,600 rows and took 78.4 kB: 20.4 for positions, 17.6 for velocity and altitude, 16.9 for changes of variances, 9.3 for
rows without a base, 5.3 for members and 3.2 for indices in the base.

| each row adds to the one above | kB |
|---|---|
| before | 78.4 |
| the cheapest Rice parameter, sparse columns around the usual value, and a delta code for large integers | 74.1 |
| steps that follow each row's own sigmas, up to 2.5 times the smallest | 65.9 |
| a deadband on variances of 2 steps down and 2 up | 61.6 |
| or 3 and 1 | 61.1 |
| or 4 and 2 | 58.5 |

A deadband of 3 and 2 was kept. One repeated index had made every other gap of its column an exception, because sparse columns counted
from the minimum. The radars' reports fell from 420 to 409 kB.

**Coarser positions were wrong.** They were 4 kB of that gain. With steps of up to 8 m, a residual is 0 on both axes so often that
fresh tracks look dead-reckoned: one regression scenario then passed on 4 of 12 seeds, against 12 of 12. Only velocity and altitude
follow their rows. For the same reason the precision of positions cannot be shed. Doubling the velocity step of radars would save a
calculated 2% of the busiest neighbourhood of `shared-narrowband`, and was not built.

## Replies

Relays already batched the requests, but each reply had a frame and an acknowledgement on every hop. Routing them through the heads
would have put a head into the one path that must outlive it. Sending them all at 600 ms gives the same sharing of frames with no
change to the protocol: 2,830 frames became 1,090.

| further option | result |
|---|---|
| a request in every third cycle, on any channel | 380 kB less on `reference`. But an end in a lost report stayed listed when its radar then failed, on 3 of the first 120 random seeds. Busy channels had that fault already |
| **the same, but no omission with an unsaved end or after a lost request** | That fault is gone, and 179 of 200 seeds pass. Three still show a radar as watching too long or too late, against one of 300 with a request in each cycle. Four in five radars of `narrowband` then ask in a cycle, so little gain is left. The rule was kept for busy channels, and idle ones omit nothing |

## Result

`reference`, seeds 41 to 43, 24 cycles. Work on the root merge and the association lies between the two builds, and none on the mesh.

| | before | after |
|---|---|---|
| p99, ms | 115, 126, 123 | 110, 107, 104 |
| accuracy ratio | 0.498, 0.473, 0.480 | 0.498, 0.474, 0.480 |
| kB on air a cycle | 4,354, 4,528, 4,494 | 3,963, 4,108, 4,134 |

| seed 41: packets on all hops, kB (frames) | before | after |
|---|---|---|
| radars' reports | 922 (5,000) | 941 (5,360) |
| heads' reports | 734 (1,550) | 582 (1,410) |
| requests | 294 (1,040) | 287 (1,010) |
| replies | 227 (2,830) | 221 (1,090) |
| clustering, and heads' summaries with their fragments | 276 | 260 |
| acknowledgements alone | 817 (10,590) | 709 (9,230) |
| beacons | 321 | 321 |

The rest is the headers of frames. With no control message at all, about 3 MB would remain, so 1.5 MB needs fewer sources and fewer copies.

## What gained nothing

Closing time in ms on two seeds, as the mean and the mean of the slowest three cycles.

| scenario | change | without | with |
|---|---|---|---|
| `narrowband` | supplements wait 22 ms and not 2 | 253 / 290 | 258 / 297 |
| `narrowband` | tentative rows wait three times as long | 253 / 290 | 254 / 286 |
| `narrowband` | both, which is within the noise of two seeds | 253 / 290 | 247 / 268 |
| `shared-channel` | redundant sources are shed from level 16 to 40, and not from 40 to 85 | 218 / 235 | 236 / 309 |

Shedding moves the heads, and each move costs full rows.
