# A boat's transponder keeps a second radar track on a ship

**Found by** the independent test of fusion, as a regression of [keeping identified ships apart](rendezvous-merges-identified-ships.md).
A pilot boat left a ship at 3 m/s, and one radar's track of the boat stayed on the ship. The ship was duplicated for 29 to 48 pictures.

**Cause.** Tracks that different ships confirm do not merge. The boat's fixes confirm its track for as long as a long hull can explain their offset.

**Failed attempt.** A fix counted as a confirmation only if it fitted without a long hull (`contradicts_fix`). In a sector without a radio, on 40 seeds each:

| case | kept code | attempt |
|---|---|---|
| pictures with two radar tracks, after a departure at 2, 3 and 6 m/s | 100, 66, 30 | 65, 44, 20 |
| runs in which the departing boat changes its ID | 40 | 40 |
| runs in which a boat that stays alongside for 3 minutes changes its ID | 1 | 4 |

The double is a third shorter, but vessels that lie alongside lose their IDs more often, and with them their marks.

**Open.** The double ends by itself, so the rule stays. `a_radar_track_that_has_moved_from_a_boat_to_a_ship_joins_that_ship` is an expected failure.
