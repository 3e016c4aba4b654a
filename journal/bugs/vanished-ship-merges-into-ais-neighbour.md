# A vanished ship merged into its neighbour with AIS

**Found by** the independent check of the promises, find 4.

**Symptom.** Radars restarted during a cut of 70 s. Of 30 ships with AIS, 16 took the ID and the `hostile` mark of a neighbour that had vanished.

**Cause.** A track that its transmitter carries is no predecessor, so the neighbour claimed the returning echo without a rival. Nothing recorded that the radars had held both at once.

**Fix.** A transmitter records the period of its echo. A track that had data in that period is no predecessor for the transmitter's own track, or for a new track that fits the carried position better. One transmitter blocks one new track of each radar, so a neighbour that is still there resumes its ID.

That left 5 of 30, whose receivers had been cut off too. A fix that ends a gap now counts before the next picture. If it comes after the resumption, the binding moves only the radar sources, and the neighbour's ID ends as lost, or takes the sources that the ship had.

**Test.** `restarted_radars_give_a_ship_with_ais_no_id_of_its_neighbour`, `a_ship_whose_ais_returns_with_or_after_restarted_radars_keeps_no_id_of_its_neighbour`.

**Cost.** A duplicate of a ship with AIS that lasted 3 cycles ends as lost, where it could merge on a restart. Until its first fixes, the ship can show the neighbour's ID.
