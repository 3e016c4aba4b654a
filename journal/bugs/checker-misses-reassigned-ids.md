# The checker missed an ID that passes to another vessel

**Found by** the reading of the checks at c7adeaa. [Resumption and doubt](../resumption-and-doubt.md) had counted such IDs with a patch.

**Symptom.** A stale track that was resumed on another vessel broke no promise once all its sources had ended, as after a reboot of its radars.

**Cause.** `id_moved` needs a live source of the old pair.

**Fix.** The other case is the kind `id_reassigned`, with the same rule for ambiguous cases. It is a kind of its own, so that the budgets of `id_moved` keep their meaning.
The product is not fixed: the budgets that show the kind list it as an expected failure.

**Test.** `a_stale_track_may_not_take_another_target_after_its_sources_have_ended`.

**Wrong guess.** The first version also counted clutter that takes the ID of earlier clutter, in 7 of 12 seeds of `arctic-slow-scans`. No vessel is involved, and
the data equal those of one false track that breaks, so that case is exempt. Clutter that takes a vessel's ID counts, and so does the reverse.

**Cost.** A run that passed can now fail. `tools/audit` does not have the kind.
