# A wrong node clock dropped a sector, or inflated the accuracy

**Found by** the independent test of the input fixes. The first two were regressions of the allowance for a tracker on the network time.

| symptom | cause | fix | after |
|---|---|---|---|
| With the node's clock 30 s ahead and each scan sent as a batch, 12 of 20 ships were absent, with `feed_ok` | A stamp had to be within 1 s of the configured latency, but the latency differs by target | The network time has the same limits as the wall clock | 20 ships in 45 of 45 pictures |
| A tracker shared a clock that was 1.5 s ahead, and had a latency of 1 s. `accuracy_m` was 169 to 256, for an error of 28 m | The network time counted as possible although it implied a latency of -0.5 s | A negative latency adds no covariance | 64, as with a true clock |
| With the clock 9 s behind, one late record gave `stale_data` from then on | That record fitted the wall clock, so all others counted as late | A stamp ahead of the wall clock is never late | no fault in 45 pictures |

**Tests.** `a_wrong_node_clock_drops_no_part_of_a_batch`, `a_time_stamp_ahead_of_the_network_time_adds_no_covariance`.

**Cost.** If a tracker shares a clock that is ahead, and all its data since the node's start is late by that error, within three scans,
the data passes as current. The window was 1 s.

**Still open.** A clock that is two to three scans ahead drops the oldest records of a batch, as it always did
(`a_small_node_clock_error_drops_no_part_of_a_batch`). The input equals late data on the wall clock. A shared error that is
smaller than an unconfigured latency still inflates `accuracy_m`, for the same reason.
