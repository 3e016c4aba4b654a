# The mark of a vessel without a transponder stayed on its expired track

**Found by** the review of the journal at c7adeaa, row 58.

**Symptom.** A radar returned after the stale limit with the same local tracks, and their marks remained those of ended tracks.

**Cause.** Only an address brought a lost mark back.

**Fix.** The root state keeps the sources and the domain of an expired track that has a mark. The mark moves to the fresh track with most of those whose numbers were not reused.

**Test.** `a_mark_follows_the_source_of_its_expired_track_unless_that_names_another_target`.
