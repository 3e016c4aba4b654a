# The checker paired a fresh track through the source of a dead radar

**Found by** the analysis of failing seeds at c7adeaa, seed 7700390.

**Symptom.** Doubles of ship 75, which had exactly one track. Ship 132 had resumed the old ID of ship 75, 60 m away.

**Cause.** That track still listed a dead radar's source of ship 75. The matching kept its settled pair, although only ship 132 fed the track.

**Fix.** A fresh track whose held sources are all other targets is paired with a target only to match more targets, and is not extra for it. The case is now a change of the ID.

**Test.** `a_fresh_track_is_paired_by_its_held_sources`.

**Wrong guess.** A lower weight for that pair alone left all 12 doubles. The track was then unpaired, and still extra for the target of every source that it listed.
