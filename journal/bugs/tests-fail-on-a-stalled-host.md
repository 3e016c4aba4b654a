# Tests that failed on a stalled host

**Found by** repeated runs on shared cores, with delayed syncs, and with event loops that paused for up to 1.2 s about every 5 s.
No assertion has changed.

| Test | Cause | Fix | Failures before, after |
|---|---|---|---|
| `check_transponders.py`; the same code in `check_formats.py` | A node reconnects after a pause of 0.5 s, but the mock server accepted only once | `accept_node` sends on the newest connection | 2 of 2, 0 of 24 |
| `tests/api`, five at once on one core | Each request built an HTTP client, which reads the CA files, within the 1.5 s for which a picture is live | The client is built with the node | 6 of 59, 0 of 60 |
| `a_partial_picture_that_the_client_refuses…` | If the first picture took over 1 s, a second was published, and arrived when none was expected | The first one is repeated | 2 of 244, 0 of 85 |
| `three_launchers_share_a_run…` | The launchers had 1 to 2 s to start, and late ones form no root tier | They have 8 to 9 s | 2 of 4 on two overloaded cores; 0 of 2 with launchers 3 s late |
| `a_saved_cycle_survives_replace…` | A paused replica loses its peers before it forgets its leader, and `root recover` refuses until then | The test waits for both | 2 of 96, 0 of 212 |

**Wrong guess.** The first API failures were all long polls, which suggested a lost wake-up. A trace showed requests that
arrived 1.6 to 2.4 s after the picture.

**Not changed.**

- `has_ended` in `tests/up.rs` fails if the host reuses a process ID within 25 s. That took over 80 suites at once.
- With pauses of up to 2.5 s, 10 of 237 runs of `check_formats.py` fail. Four miss a tolerance of velocity in the first
  pictures; the cause is not traced. In six, a flight level is sent as a geometric altitude. That is the product's fault:
  `has_barometric_altitude` travels in a radar's sync request, and its first tracks can be published earlier.
