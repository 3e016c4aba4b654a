# After a reboot of their radars, two ships exchanged their IDs

**Found by** the regression scenario `lost_end_requests`, after a change of timing: 2 `id_moved` in cycle 31.

**Cause.** All six radars of two ships, 200 m apart, rebooted. One was heard first, and resumed the track of one ship. The other five were heard together in the next cycle, and the associator assigns them radar by radar. For the first of them, the other four counted as misses, so the resumed track looked like clutter: it scored about −1 with a fit that cost 0.4. They resumed the ended track of the neighbour instead. Such misses were already discounted for a new target, but not for a resumed track. The release has the same rule.

**Fix.** In the first round, a track that has just resumed is not taken for clutter by a source that fits it well and whose radar held it until a reboot.

| `search` of that scenario, seeds with `id_moved` | 1 to 150 | 1 to 400 | the file's seed |
|---|---|---|---|
| the release | 2 | 9 | passes |
| before the fix | 2 | 8 | fails |
| without regions, since a cut lay between the two ships | 2 | | fails |
| the fix without its limit on the fit | 4 | | passes |
| the fix | 2 | 5 | passes |

Without the limit, the sources of a neighbour 300 m away joined the resumed track. The difference of 8 and 5 is too small to prove a gain.

**Still open.** Seeds 22, 51, 251, 358 and 393 still move an ID, and were not traced. `id_changed` showed on 62 of the 400 seeds, 61 before the fix, and 45 with the release. In seed 45, the root learns of the reboots at 25.4 s, but gets the tracks of four of the radars only at 28.2 s, and the old tracks end as lost.

**Tracks lost before the first report.** A track ended after 5 cycles once its radars had sent requests for 2. A rebooted radar sends requests before it has a head, so they do not show that it could report a restart. A track that a reboot has ended now waits the full 8 cycles. On seeds 100 to 139, `id_changed` fell from 7 seeds (93 cases) to none, and seeds 1 to 60 have none. The cost is that a target which is not resumed stands stale for 3 more cycles. The test is `a_track_waits_for_the_first_reports_of_a_rebooted_radar`.

**A harbour after a reboot of all radars** has [its own file](harbour-reboot-leaves-old-tracks.md). Two causes were traced. The first source that reaches an ended track takes its ID, and the rest of its group follows without being compared with that track. And while a boat's sources are still single, each counts the radars of the others as misses, so perfect fits score below zero. Three attempts, on `harbour-restarts` for 28 s with only that reboot, at 14.2 s, seeds 1 to 20:

| | `double` | `track_too_old` | `missing_target` | `untrue_end_reason` | ambiguous |
|---|---|---|---|---|---|
| unchanged | 86 | 39 | 9 | 0 | 175 |
| ended tracks are assigned to the finished groups | 124 | 2 | 8 | 8 | 141 |
| 8 nats against staying single beside two such sources | 181 | 65 | 9 | 1 | 233 |
| both, and a source's vote limited by the age of its binding | 52 | 3 | 11 | 4 | 132 |

None is used. The assignment also merges ended clutter into a boat, which is an untrue end; without that it is the best lead. The limit on votes raised `double` in `harsh_sensors` from 135 to 166.

**Test.** `rebooted_radars_join_a_track_that_one_has_resumed_and_not_its_ended_neighbour`, and `lost_end_requests`. The harbour has the expected failure `a_reboot_of_all_radars_moves_no_id_in_a_harbour`.

**Cost.** The wait of 8 cycles raised `track_too_old` in a harbour. It now ends once the radar has reported.
