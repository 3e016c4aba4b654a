# A departing boat kept a moored ship's identity

**Found by** the independent connector test.

**Symptom.** The boat stayed `confirmed` as the ship after a fix that was 1.2 km away and said moored.

**Cause.** One misfit was taken for an outlier, and the history kept the binding, although the next fix is 3
minutes away.

**Fix.** With fixes over a minute apart, one that fits in neither position nor velocity ends the binding.
Testing the old fix in each cycle was rejected: until the next one, the observations are those of a ship that
leaves with its AIS switched off.

**Test.** `the_next_fix_of_a_moored_ship_takes_its_identity_back_from_a_departing_boat`.

**Until that fix** nothing tells the boat from a ship that leaves with its AIS switched off, so the binding stays.
But the radars do not hold the target where it says that it is. The track now `disagrees` once it is 200 m and a
ship's length from the fix (`a_departing_boat_is_not_confirmed_as_a_moored_ship_before_the_next_fix`).

**Remains.** The ID stays with the radar's track, and the ship gets a new one with `split_from`.
`a_moored_ship_regains_its_id_from_a_boat_that_the_radars_still_hold` is the expected failure.
