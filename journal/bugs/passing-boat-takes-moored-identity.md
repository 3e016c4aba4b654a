# A passing boat took the identity of a moored ship

**Found by** the independent test of clients and connectors. A boat at 4 m/s, first tracked 130 m from the berth, showed the ship's MMSI in 78 pictures.

**Cause.** A first binding was to need no manoeuvre, but only the cost of the fit tested that. For a fix that is 40 s old, a departure costs little.

**Fix.** With fixes over a minute apart, the track's velocity and its displacement must fit the velocity of the fix. Otherwise the binding waits
for the next fix, so a ship that does depart is duplicated until then.

**Failed first.** The test is repeated in each cycle, and noise passed a single gate for 58 of 100 boats at 4 m/s. A repetition now has a narrower one.

| boats of 100 that take the identity | 3 m/s | 4 m/s | 5 m/s | 6 m/s |
|---|---|---|---|---|
| one radar, with velocity errors of 1 m/s | 100 | 81 | 21 | 1 |
| two radars | 72 | 4 | 1 | 0 |

All 400 moored or swinging ships were bound within 4 cycles.

**Tests.** `a_moving_track_takes_the_identity_of_a_moored_ship_only_with_a_new_fix`, and as a control `a_radar_that_finds_an_anchored_ship_needs_no_new_fix`.

**Open.** At its start, a slow boat's track equals that of the ship within the errors (`a_slow_boat_that_appears_beside_a_moored_ship`).

**Regression, open.** The independent test of fusion showed the double of a class B boat that is first tracked after its departure
(`a_boat_that_a_radar_finds_after_its_departure_is_one_track`). The inputs allow no fix. In that test, a boat that stays moored and unseen
sends the same single fix, and another one that is first tracked 80 m past it gives the same radar data. The direction would tell the two tests apart,
but would give the identity to every boat that is first tracked while it recedes. A false `confirmed` identity, which also
suppresses an alarm, is worse than a double until the next fix, so the fix stays.
