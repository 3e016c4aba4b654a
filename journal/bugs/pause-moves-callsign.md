# After a pause of a radar's node, another aircraft had a track's ID and callsign

**Found by** the independent test of the clock fixes. In a pause of 30 s, the sensor ended a track and gave its number to an aircraft 2.5 km away.

**Cause.** [An earlier fix](slow-scan-renumbers-targets.md) kept every track through a pause. It also let the next update continue the track, although its end may have been in the discarded input.

**Fix.** A track that would have timed out is continued only by an update at its predicted position and altitude, with no allowance for a manoeuvre. Otherwise it ends at once. Its description is dropped in either case.

Ending every such track at its next update was tried first, to leave the decision to the root. With a scan of 10 s, that renumbered 10 of 40 aircraft.

**Test.** `a_pause_of_the_node_ends_no_track_and_hides_no_reuse_of_a_number`; `a_long_pause_ends_the_description_and_a_source_at_another_altitude`.

**Cost.** After a pause of over three scans, a target that manoeuvred gets a new source, and a callsign is absent until the sensor states it again.
