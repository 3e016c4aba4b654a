# A rebinding during a cut removed a ship

**Found by** the independent test of clients at c7adeaa, find 15.

**Symptom.** Of two ships, one track remained, at the position of the transponder.

**Cause.** The transponder's former sources went to a track that only a report would have published. No comparison had yet shown that its fix disagreed, so that replaced the stale radar data.

**Fix.** The former sources are published at once, and a bond over 500 m starts as `disagrees`.

**Test.** `a_rebinding_of_stale_tracks_keeps_both_ships_and_lasts_through_a_restart`.
