# A feed ended tracks that its sensor still mentioned

**Found by** the independent connector test.

**Symptoms.** A GNSS outage of 25 s on a TTM radar ended all its tracks as `lost`, and they returned under new IDs,
without their marks. A restart of the node did the same to each CAT062 track that was coasting.

**Cause.** Only an accepted update counted as a mention, and only an observation could start a track.

**Fix.** A rejected update keeps its track coasting. A coasting record starts a coasting track. If it has no age,
the smallest age of a coasting track is assumed, since the record holds nothing better.

**Tests.** `targets_that_are_rejected_for_a_missing_own_position_coast`,
`a_track_whose_records_are_rejected_for_their_time_coasts_until_it_restarts`,
`a_track_that_coasts_when_it_is_first_heard_is_listed_as_coasting`.
