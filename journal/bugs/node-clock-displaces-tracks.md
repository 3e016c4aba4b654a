# A node's clock error displaced or dropped CAT062 tracks

**Found by** the independent test of clients and connectors.

**Symptom.** With the node's clock 0.9 s ahead and the tracker on UTC, 11 to 13% of the fresh positions lay beyond
3 `accuracy_m`. With an error of over three scans, the radar's targets were absent.

**Cause.** CAT062 and TTM time stamps were taken to be on the node's wall clock.

**Fix.** The sensor also knows the network time.

- A stamp that is implausible on the wall clock counts on the network time, if it is within 1 s of the configured latency there.
  It does not if stamps were plausible under the same clock error before, because the data is then late.
- A stamp that is plausible on both stays on the wall clock. If the network time fits it better, the covariance grows along
  the course, so that both times lie within 2 sigma.

| clock error, with 8 aircraft at 220 m/s | before | after |
|---|---|---|
| 0.9 s | 11 to 13% beyond 3 `accuracy_m` | 0 of 240, up to 220 m off |
| 2 s for 15 s | 87 of 236 | 0 of 236, up to 460 m off |
| 8 s, with scans of 4 s | 134 of 254, and 22 IDs | 0 of 240, and 8 IDs, up to 1,800 m off |
| 30 s | targets absent | 0 of 240, up to 32 m off |

**Tests.** `a_wrong_node_clock_drops_no_track`, `a_tracker_that_shares_a_wrong_node_clock_keeps_its_times`.

**Cost.** A tracker that shares a wrong clock, and has another latency than the configured one, can get too large an `accuracy_m`.

**Still open.** An error of under three scans still displaces the tracks (`a_small_node_clock_error_displaces_no_track`).
A tracker on UTC beside a clock that is 0.9 s ahead sends the same bytes at the same times as one that shares that clock
and has a latency of 0.9 s. A true clock beside a wrong network time is the same again. To choose the better fitting clock
would displace those tracks instead. A clock that drifts past three scans, without a step, still gives `stale_data`.
