# A merge lapsed at rest, or never

**Found by** the independent test of clients at c7adeaa, finds 1, 8 and 16.

**Symptom.** A merge with an AIS-only track was still active at 2,892 m. A second merge ended both. A merge of a stale part lapsed when its radar returned.

**Cause.** The test compared the spread of all radar inputs with the distance between two parts, which was saved as 0 if one was stale.

**Fix.** It measures between the two parts, of which one can be a transponder, and saves the distance to a dead reckoning too. A lapse is now an undo, so the older part keeps the ID.

**Test.** `a_merge_with_a_transponder_lapses_when_its_fixes_diverge`, `a_second_merge_ends_neither_and_their_undos_restore_three_tracks`, `a_merge_of_a_stale_part_lasts_when_its_radar_returns`.
