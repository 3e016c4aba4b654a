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

## A second look, with residual reports

The picture waits for the far corner of the sector, so heads nearer to a root might shorten the path.
Simulated `reference`, mean time until the root closes a cycle. The p99 of a short run is its slowest cycle.

| variant | seeds, cycles | p50, ms | p99, ms | MB on air |
|---|---|---|---|---|
| default | 301 to 304, 34 | 93.5 | 118 | 4.47 |
| 0.7 more for each sink hop beyond 3 | the same | 91.5 | 118 | 4.59 |
| sink hop weight 0.4 | the same | 93.0 | 112 | 4.45 |
| 8 radars a head | the same | 90.8 | 120 | 4.77 |
| default | 305 to 312, 50 | 94.4 | 122 | 4.63 |
| sink hop weight 0.4 | the same | 94.4 | 123 | 4.58 |

No variant lowers the p99, and the median gains 3 ms at most. A hop that a head saves towards the root
is one more for its farthest radars. Nothing was changed.

## Capacity

Simulated `reference` with every target group multiplied, 40 cycles, one run each. The p99 passes 1 s
when over 1% of the samples miss their cycle.

| policy | multiple | p50, ms | samples that miss their cycle | busiest radio's airtime |
|---|---|---|---|---|
| `balanced` | 6 (25 cycles) | 307 | 0.01% | 0.31 |
| `balanced` | 8 | 611 | 0.33% | 0.46 |
| `balanced` | 12 | 925 | 3.2% | |
| `nu-ftg-least-loaded` | 4 | 912 | 0.51% | 0.60 |
| `nu-ftg-least-loaded` | 6 | 918 | 0.71% | 0.86 |
| `nu-ftg-split` | 4 | 435 | 0.65% | 0.44 |
| `nu-ftg-split` | 6 | 654 | 1.01% | 0.54 |
| `nu-ftg-split` | 8 | 921 | 1.9% | 0.75 |
| `heed` | 4 | 912 | 0.50% | 0.61 |

So `balanced` holds at 8 and the best baseline at 6, which is short of twice. The busiest radio under
`balanced` is that of a root, and the load ratio stays at 1.11, so more or other heads would not help.
What grows faster than the targets is the root's input: 1.24 tracks a target at 8 and 1.36 at 12,
against 1.04. I infer that in the denser corridor more tracks are passed on unmerged.
