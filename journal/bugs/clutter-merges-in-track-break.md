# Clutter ahead of a ship is merged into it during a track break

**Found by** a simulated root outage among 59 radars and 1,600 targets, as `partial_label/untrue_end_reason`. It needs no fault, and is open.

**Symptom.** A radar began a clutter track in its last cycle with a ship's track, and restarted the ship 4 cycles later. In between, the clutter's ID ended as `merged` into the ship. It lay 210 m ahead, and was 4.5 m/s slower. The ship kept its ID and its position.

**Cause.** A source that overlaps an ended one for one cycle may be its renumbering, so it gets the odds of a restart. A long hull explains 210 m along the course, which is worth 11 nats. The score rose from -6.3 to -0.5 at the break, and to 0.04 in the third cycle, when a new source no longer needs `EARLY_MERGE_SCORE`.

**What failed.** In the test's sector, a source begins ahead of a ship, with one cycle of overlap. It is either clutter, or the ship's echo under a new number. Each cell counts 40 seeds.

| attempt | 220 m, 4.5 m/s slower: clutter merged | the same: ship doubled | 220 m, equal speed: clutter merged | the same: ship doubled |
|---|---|---|---|---|
| none (kept) | 28 | 17 | 40 | 0 |
| A source whose fit costs over 9 nats waits 2 more cycles | 9 | 29 | 39 | 0 |
| No long hull explains a source that has overlapped the ended one | 0 | 40 | 17 | 23 |

The second also passes the original cycle. But both cases give the root the same reports until the restart, and a double counts from its fourth picture. Each attempt therefore trades an untrue end of clutter for a double of a ship.

**Tests.** `clutter_ahead_of_a_ship_is_not_merged_during_a_track_break` is the expected failure, and `clutter_ahead_of_a_ship_is_not_merged_while_its_radar_holds_both` its control.
