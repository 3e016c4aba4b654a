# A short pause hides a reused track number

Found by the independent time test: with a scan of 10 s and a pause of 15 s, the sensor ended a track and reused its number 1.5 km away. The new aircraft had the old ID, callsign and squawk.

The discarded input of any pause can hold the end record, but `resolve_paused_tracks` acts only after three scans. The bug is open, and no fix was tried: the strict gate after every pause would give manoeuvring targets new sources.

Expected failure: `a_number_reused_in_a_short_pause_names_a_new_source`.
