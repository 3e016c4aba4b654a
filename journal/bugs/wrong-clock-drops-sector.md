# A wrong node clock dropped a sector, or inflated the accuracy

**Found by** the independent test of the input fixes. The first two were regressions of the allowance for a tracker on the network time.

| symptom | cause | fix | after |
|---|---|---|---|
| With the node's clock 30 s ahead and each scan sent as a batch, 12 of 20 ships were absent, with `feed_ok` | A stamp had to be within 1 s of the configured latency, but the latency differs by target | The network time has the same limits as the wall clock | 20 ships in 45 of 45 pictures |
| A tracker shared a clock that was 1.5 s ahead, and had a latency of 1 s. `accuracy_m` was 169 to 256, for an error of 28 m | The network time counted as possible although it implied a latency of -0.5 s | Undone: a negative latency added no covariance | open |
| With the clock 9 s behind, one late record gave `stale_data` from then on | That record fitted the wall clock, so all others counted as late | A stamp ahead of the wall clock is never late | no fault in 45 pictures |

**Test.** `a_wrong_node_clock_drops_no_part_of_a_batch`.

**Failed attempt.** The second fix gave an `accuracy_m` of 64. But with the node 2.5 s and the tracker 0.2 s ahead, it gave 72 in place of 405 to tracks
that were 505 m off, which is worse. `a_time_stamp_ahead_of_the_network_time_adds_no_covariance` is the expected failure.

**Cost.** If a tracker shares a clock that is ahead, and all its data since the node's start is late by that error, within three scans,
the data passes as current. The window was 1 s. With both clocks 6 s ahead and a latency of 9 s, fresh tracks are 1,315 m off, where the feed had `stale_data`
(`late_data_on_a_shared_wrong_clock`). The fix stays, because that needs two faults and the dropped sector only one.

**Still open.** A clock that is two to three scans ahead drops the oldest records of a batch, as it always did
(`a_small_node_clock_error_drops_no_part_of_a_batch`). The input equals late data on the wall clock. A shared error that is
smaller than an unconfigured latency still inflates `accuracy_m`, for the same reason.
