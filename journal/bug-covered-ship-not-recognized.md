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
