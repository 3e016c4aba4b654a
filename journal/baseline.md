# The baseline

The tag `baseline` is commit `2adfe3977dfb`. It is the whole system with `nu-ftg` clustering as its default and full tracks in every report. Later versions are timed against it with `trackmesh up reference`.

## Figures

Three runs of 120 cycles on a quiet 32-core AMD EPYC virtual machine, alternating with a later commit. Interference between separate pairs of radios is not modelled.

| | run 1 | run 2 | run 3 |
|---|---|---|---|
| track age p50 / p99, ms | 691 / 997 | 678 / 1,092 | 677 / 1,140 |
| cycles without a saved picture | 0 | 0 | 0 |
| due targets over 35 km from the corridor in the picture | 100% | 100% | 100% |
| `saved_cycles`, `partial_label` violations | 0 | 0 | 0 |
| `exactly_once` | 3,402 | 4,983 | 7,653 |
| `stable_ids` | 83 | 191 | 203 |
| `no_silent_drop` | 5 | 2 | 24 |
| `balance` (worst ratio) | 111 (32.6) | 110 (33.5) | 110 (33.3) |
| root input per target | 1.97 | 1.94 | 1.87 |
| cores | 2.9 | 2.9 | 2.8 |

The hotspot breaks four promises, as expected: one head takes half of all tracks and needs 440 ms to receive them.

## Why this commit

It is not the first on which `up reference` started. On that one, a single call of the root merge took up to 15 s at the cold start, Raft replaced the stalled leader, and the next one stalled too. The simulator had hidden that, because it does not charge for computing. The tag is on the last commit before reports became residuals and `balanced` became the default, so the baseline already has every other fix up to then. On a machine that was busy with other work, the same commit skipped 20 of 120 cycles.

## Where the gain comes from

In simulation, with residuals, `nu-ftg` has a median age of 228 ms and `balanced` of 105 ms. So most of the step from 680 ms is the encoding, which relieves the hotspot head by a factor of three, and clustering halves what is left.

## Clustering policies at commit 67360c6

`trackmesh compare reference` runs the first four. Each row is `trackmesh simulate reference --clustering POLICY`. `nu-ftg` is a reconstruction from the paper's abstract. These runs are of commit `67360c6`, before the present association.

| policy | worst load ratio | head change share | root input | MB on air a cycle | p50 / p99, ms |
|---|---|---|---|---|---|
| `balanced` | 1.18 | 0.0004 | 1.04 | 4.5 | 93 / 130 |
| `nu-ftg` | 34.5 | 0.004 | 1.73 | 3.4 | 197 / 226 |
| `heed` | 29.1 | 0.078 | 2.27 | 4.3 | 156 / 496 |
| `leach` | 17.7 | 0.092 | 1.56 | 4.2 | 206 / 739 |
| `nu-ftg-least-loaded` | 12.9 | 0.003 | 3.01 | 4.1 | 118 / 157 |
| `nu-ftg-split` | 6.49 | 0.004 | 1.76 | 3.7 | 95 / 150 |

All but `balanced` break `balance`, and no other promise.
