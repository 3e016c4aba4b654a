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

## Which heads are last

In 24 steady cycles of simulated `reference`, the last useful report was nearly always a frame of a head's first
report, delayed by retries. It came from a head 5 to 7 hops out, or from a corridor head at 4 hops. Heads send after
19 to 37 ms on average, and the far ones are the earliest. Four hops out of the corridor take 33 to 38 ms, and seven
in open sea 42 ms. No head waited for a radar that had nothing to send.

So far heads were made to send earlier, and heads within 2 hops of a root later, at 97% of their load, to pay for the
accuracy. Closing times of 78 cycles, seeds 701 and 702:

| a head from 3 hops on sends | mean | p90 | p97 | accuracy ratio |
|---|---|---|---|---|
| **at 88% of its last load, like all others** | 90.6 | 99 | 110 | 0.48 |
| at 75%, and from 4 hops on at 70% | 91.7 | 107 | 114 | 0.54 |
| at its usual time, once it has 60% | 92.6 | 101 | 108 | 0.49 |

Neither gains anything. I infer that the targets which the first report then lacks follow in supplements, for which the
picture waits as well. The critical path is the slowest radar with a target of its own, plus the way to the root.

## Targets on a boundary

`clumped` had a root input of 1.29 to 1.38 tracks a target, and the guess was the cold start. It was the same after 40
cycles. A ship on the boundary of two ranges goes to one head or the other by each radar's own error. The two estimates
therefore differ by 1.6 sigma of one source, while each claims the accuracy of 25. The root took that for a wrong binding,
and asked for all 49 sources singly in every second cycle, for as long as the ship stayed there.

| option | result |
|---|---|
| **Widen the gate between the estimates of two heads by 1 for each source** | `clumped`: 1.38 to 1.14. Seeds 1 and 2: 1.33 and 1.34 to 1.11 and 1.10 |
| A random offset of the boundary for each radar | Not built. It removes the bias, and divides several times as many targets |

`one-way` later fell to 1.14, with changes of the association, and has the limit of 1.15 again. It had stayed at 1.16. Its tentative sources are those of a dense lane, which the association reopens because one track
blocks another. They fall from 359 in cycle 10 to 96 in cycle 24.
