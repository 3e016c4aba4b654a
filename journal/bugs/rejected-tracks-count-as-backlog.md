# Rejected tracks counted as a backlog for ever

**Found by** the review of crash and hang risks at c7adeaa, by reading.

**Symptom.** A sensor with over 1,000 rejected tracks kept the root waiting for them, which disables the repair of overdue tracks for all radars.

**Cause.** The radar's request counted the tracks of its list, and not those that it reports.

**Fix.** It subtracts the rejected ones, so the roster counts only valid tracks too.

**Test.** `rejected_tracks_do_not_count_as_a_backlog`.
