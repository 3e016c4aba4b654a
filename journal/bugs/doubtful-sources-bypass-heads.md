# Sources that wait for a doubtful association bypass the heads

**Found by** the sweep of `stale_ships`, as `balance/headless_tracks`. In the cycles that were read, 1.1% to 2.5% of the local tracks bypassed the heads. It is open.

**Cause.** The root gives a new source no ID for two cycles if it may resume a stale track. The radar takes the missing label for a lost report, and sends that track directly. A radar that enters an area of stale tracks has several such sources at once.

**What failed.** The root allowed no direct track while none was overdue, it had bound as many sources as the radar stated, and one of them waited for its ID.

| `stale_ships` | `headless_tracks` | `double` | `track_too_old` |
|---|---|---|---|
| seeds 1 to 24 | 25 to 0 | 100 to 118 | 113 to 134 |
| seeds 201 to 264 | 84 to 4 | 309 to 424 | 242 to 282 |
| [with short ranges](covered-ship-not-recognized.md), seeds 201 to 232 | 21 to 0 | 494 to 532 | 398 to 388 |

Of search seeds 1 to 100, 99 passed against 98. Doubles rose in all three sweeps, for a reason that was not traced. They are worse than a missed balance, so the rule is not used.

**Test.** `stale_ships::headless_tracks` is the expected failure.
