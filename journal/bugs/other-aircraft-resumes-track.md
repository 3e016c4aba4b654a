# Another aircraft took the ID of a stale or ended track

**Found by** the sweep of seeds, on real processes and in simulation (`long_partition`). An ID passed to an aircraft up to 3 km away, on any course. When the partition healed, one ID stood for two aircraft, and one was missing.

**Causes.**

1. A resumption was scored afresh in each cycle, with the whole time since the last data as room for a manoeuvre. An aircraft that appeared 2 s after an end, on a course 108° off, was refused at first and accepted 3 cycles later, although it had flown straight in between. The manoeuvre is now judged between the last data of one track and the first of the other. Later data counts only without a manoeuvre, so that one noisy first plot does not prevent a resumption.
2. After a long gap, any aircraft that later passed within 300 m of the prediction could be recognized. It must now also have begun that near.
3. The score had the odds that a radar detects the stale target, up to 3.9 nats, also if the prediction was outside all coverage, which is the usual reason for a gap. The odds are then even.
4. When the data of a stale track returned, it was merged with its replacement only after the next picture. It is now compared as that cycle closes.

| `long_partition`, seeds 1000 to 1011: cases (seeds) | `double` | `missing_target` | `id_changed` | `id_moved` | ambiguous | `impure_share` |
|---|---|---|---|---|---|---|
| before | 125 (5) | 9 (4) | 6 (5) | 5 (4) | 34 | 0.0044 |
| 1 and 3 | 32 (3) | 0 | 0 | 0 | 8 | 0.0003 |
| also 4, and a first form of 2 | 0 | 0 | 0 | 0 | 9 | 0.0002 |
| as committed, on the untraced seeds 1 to 32 | 3 (3) | 0 | 0 | 0 | 34 | 0.0004 |

The checker cannot blame an ID whose sources have all ended. Counted from the true targets in five recordings each, 44 of 1,594 resumptions in the global picture were wrong before, and 2 of 1,572 after.

**What failed.** On `rejoin`, seeds 100 to 111, which has ships with gaps of two minutes:

| | violations of `exactly_once` | ambiguous |
|---|---|---|
| before | 32 | 481 |
| for 2, the density at the first data plus 2 nats as a limit | 40 | 512 |
| also the correlation of the old velocity's error with the drift | 20 | 575 |

Neither gained in the sum, so 2 uses the existing radius, which is wide for ships.

**Still open.** A new source that begins in the cycle of the healing can stand alone for one picture, which continues an excused double: the three cases above. `id_moved` and `id_changed` each showed once more before seed 120, and were not traced.

**Tests.** The first three of `crates/fusion/tests/resumption.rs`, and `no_radar_is_expected_to_detect_a_track_that_has_left_the_coverage`.

**Cost.** Each track keeps its first estimate. The cycle in which a long partition heals associates the returning tracks before its picture; that delay was not measured.
