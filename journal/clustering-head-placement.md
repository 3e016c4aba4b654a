# How many heads, and on which radars

## Problem

The picture waits for the slowest head. A corridor radar sends 5,000 tracks a cycle, so it seemed the
worst possible head: its half-duplex radio must also take in a range.

## Options

Simulated `reference`, 36 cycles, seeds 1 to 4 (1 and 2 where marked), before reports became
residuals. The weights are in hops of distance between a head and its range. Picture delay is the mean
over cycles 12 to 35, and differs by up to 8 ms between seeds.

| own tracks weight | radars per head | sink hop weight | head report p99 (ms) | picture delay (ms) | MB on air |
|---|---|---|---|---|---|
| 1.2 | 12 | 0.1 | 76 to 93 | 148.0 | 6.8 |
| 0.6 | 12 | 0.1 | 63 to 71 | 145.0 | 6.6 |
| **0.3** | **12** | **0.1** | 61 to 69 | 143.3 | 6.5 |
| 0 | 12 | 0.1 | 61 to 68 | 142.3 | 6.5 |
| 0.3 | 12 | 0 | 62 to 73 | 145.3 | 6.6 |
| 1.2 | 12 | 0.4 (seeds 1, 2) | 89 to 98 | 147.5 | 7.0 |
| 0.3 | 10 | 0.1 | 59 to 71 | 143.8 | 6.6 |
| 0.3 | 8 | 0.1 | 62 to 73 | 139.8 | 6.7 |
| 0.3 | 6 | 0.1 | 68 to 79 | 142.8 | 7.1 |

## Decision

The guess was wrong. The corridor needs about 25 heads, and only its own radars are one hop from all
the others that see it. Sparing them moves heads to two hops, and the relays then carry what the heads
were spared. A radar that is a head also keeps its own share off the air.

The weight stays at 0.3 and not 0, because a simulation does not charge for the computing that such a
radar does twice. More heads gain at most 3 ms, which is within the spread of the seeds, and cost bytes
and boundaries. So it stays at 12 radars a head.
