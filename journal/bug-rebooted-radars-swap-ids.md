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

**Still open.** Seeds 22, 51, 251, 358 and 393 still move an ID, and were not traced. `id_changed` shows on 62 of the 400 seeds, 61 before the fix, and 45 with the release. In seed 45, the root learns of the reboots at 25.4 s, but gets the tracks of four of the radars only at 28.2 s, and the old tracks end as lost.

**Test.** `rebooted_radars_join_a_track_that_one_has_resumed_and_not_its_ended_neighbour`, and `lost_end_requests`.

**Cost.** None measured.
