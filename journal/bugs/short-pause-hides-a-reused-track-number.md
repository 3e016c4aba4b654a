# A short pause hides a reused track number

Found by the independent time test: with a scan of 10 s and a pause of 15 s, the sensor ended a track and reused its number 1.5 km away. The new aircraft had the old ID, callsign and squawk.

**Cause.** The discarded input of the pause held the end record, and `resolve_paused_tracks` acts only after three scans.

**Fix.** An end holds whatever its age, so the backlog is read for TSE, TSB and status L, and for nothing else.
The strict gate after every pause was rejected: it would give manoeuvring targets new sources, and miss a reuse within the gate.

**Tests.** `a_number_reused_in_a_short_pause_names_a_new_source`, `the_backlog_of_a_pause_ends_tracks_and_updates_none`.

**Incomplete at first**, as the independent test of the fix found. An end that was cut across datagrams was missed
(`an_end_that_is_cut_across_datagrams_of_a_backlog_ends_its_track`). So was one that a TCP input discarded after a link outage.
Such input cannot be read, so the strict gate applies after it, and after any pause of a TCP input
(`only_an_update_at_its_prediction_continues_a_track_after_discarded_input`).

**Open.** The end can be lost in a full UDP receive buffer:
`a_number_reused_in_lost_input_names_a_new_source`.

**Failed attempt.** If the socket's drop counter (`SO_MEMINFO`) had grown in a pause, a track that had missed a scan met the strict gate.
On real processes, with a scan of 8 s, 0 of 20 new ships then took the old ID, against 20. But 13 of 60 aircraft, which turned by up to 6° a second,
lost their IDs and 14 their callsigns, against none. With a scan of 3 s, 19 of 20 ships still took the ID. Without the end, a reuse equals a manoeuvre.
