# A ship near its prediction got a second track in fully covered sea

**Found by** the sweeps of `rejoin`, and `search` seeds 237 and 255: `track_too_old` and `double` beside a stale track. It is partly fixed.

**Cause.** The score took the target of a stale track to be unseen as often as at the edge of the coverage. That also held where radars covered every position that it could have reached.

**Fix.** The odds that it is seen are 1 nat if the prediction and four points at the distance travelled are covered.

| `stale_ships` with 8 drones, seeds 201 to 232 | `double` | `track_too_old` | `id_changed` | `id_moved` | ambiguous in `exactly_once`, `stable_ids` | `impure_share` |
|---|---|---|---|---|---|---|
| before | 511 | 445 | 2 | 0 | 6,428, 5 | 0.0009 |
| **1 nat** | 328 | 226 | 1 | 0 | 4,266, 6 | 0.0010 |
| 2 nats | 216 | 102 | 5 | 2 | 3,057, 12 | 0.0012 |

| `rejoin`, seeds 300 to 314 | `double` | `track_too_old` | `ghost` | `id_moved` | ambiguous |
|---|---|---|---|---|---|
| before | 3 | 3 | 0 | 1 | 265, 31 |
| **1 nat** | 0 | 0 | 1 | 0 | 235, 33 |
| 2 nats | 0 | 0 | 0 | 0 | 123, 32 |

2 nats moved IDs, so it is not used.

**What failed.** On `stale_ships`, a margin of 0.7 nats everywhere doubled `impure_share`. Scoring the first data of the new track, alone or with the current data, changed the violations by -17% to +53%, and raised `impure_share` each time. Testing old rivals again in every cycle gained a tenth of the ambiguous cases, and was left out for its cost.

**A wrong guess.** A rise of the violations of `rejoin` from 4 to 14 on 15 seeds was put down to the rule that a target must also have begun near the prediction. Without that rule, 16 seeds of `rejoin` and 24 of `stale_ships` give the same counts. One unrecognized ship counts twice in each picture, 24 times in one seed here, so that rise can be chance.

**Tests.** `recognition_is_likelier_where_radars_cover_the_reach_of_the_target` and `the_reach_of_a_target_leaves_the_coverage_as_its_gap_grows`. `stale_ships::` has the expected failures.

## The remaining cases

In four seeds of `stale_ships`, the right stale track was a candidate, and mostly scored 0 to -3 after the margin of 1.5 nats. Most of these ships had turned in a gap of 50 to 85 s, among other stale tracks. `lone_radar` has the same cause where the coverage does not hold the whole reach: the one ship of each failing seed scored -0.4 to -0.8.

Two more attempts failed. *A* raises the odds for a covered reach from 1 to 4 nats, and adds the densities of the source's other stale candidates to the alternatives. *B* raises the odds for an uncovered reach from 0 to 1 nat.

With *short ranges*, the paused radars see 4 km and the ships fill 12 by 12 km, so the drones also find unknown ships. With *turnover*, 100 ships vanish and 100 appear at 25 s.

| scenario and seeds | attempt | `double` | `track_too_old` | `id_changed` | `id_moved` | `impure_share` | seeds that pass |
|---|---|---|---|---|---|---|---|
| `stale_ships`, 1 to 24 | none | 100 | 113 | 0 | 0 | 0.0001 | 0 |
| | A | 22 | 38 | 0 | 0 | 0.0001 | 0 |
| `stale_ships`, 201 to 264 | none | 309 | 242 | 3 | 3 | 0.0009 | 0 |
| | A | 76 | 101 | 5 | 6 | 0.0008 | 0 |
| short ranges, 201 to 232 | none | 494 | 398 | 0 | 0 | 0.0007 | 0 |
| | A | 261 | 239 | 7 | 7 | 0.0006 | 0 |
| | A with 2 nats | 307 | 275 | 7 | 6 | 0.0005 | 0 |
| | A with 1 nat | 617 | 565 | 1 | 0 | 0.0005 | 0 |
| | B | 355 | 241 | 11 | 8 | 0.0009 | 0 |
| turnover, 201 to 232 | none | 191 | 184 | 1 | 1 | 0.0036 | 0 |
| | A | 72 | 92 | 0 | 0 | 0.0093 | 0 |
| | B | 127 | 105 | 1 | 1 | 0.0041 | 3 |

`lone_radar` passes 22 of seeds 1 to 24 with and without A, and 24 with B. Of seeds 201 to 264 it passes 58, and 60 with B.

A looked free on the first 24 seeds. With short ranges it exchanged the IDs of two ships on 2 seeds, and with turnover far more tracks mixed two ships. Both attempts trade doubles for wrong identities, so neither is used.

Without either, seed 208 of `stale_ships` merges new clutter into a paused radar's clutter track that is 72 cycles old (`untrue_end_reason`, `wrong_age`).
