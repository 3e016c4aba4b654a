# A target that a radar lists under two numbers stands twice for 11 pictures

**Found by** the independent test of the association fixes. It is open.

**Trigger.** Two radars hold a boat. One renumbers it, and lists both numbers for 2 cycles. Before, the double lasted 2 pictures.

**Likely cause.** `compute_reverse_holding_cost` applies `OVERLAP_COST` in both directions until the vacancy expires.

That cost stays, because without it a track break merged neighbours, which hid a target.

**What failed.** A cost of 2.5 nats for each cycle of the overlap after the first, in both directions, removed the double of 2 cycles with 2 and 4 radars. But it failed a test of `crates/fusion/tests/clutter.rs`, and hid more targets:

| before, and with that cost | `missing_target` | `double` | `track_too_old` | ambiguous |
|---|---|---|---|---|
| `harbour-restarts`, seeds 7700 to 7715 | 7, 26 | 68, 193 | 38, 89 | 152, 172 |
| `harsh_sensors`, seeds 3000 to 3023 | 70, 72 | 63, 68 | 14, 14 | 499, 514 |

**Tests.** `a_short_overlap_of_two_track_numbers_leaves_no_double` and `a_long_overlap_of_two_track_numbers_leaves_no_double` are expected failures.
