# A restart whose first reports were late ended the IDs of its ships

**Found by** the independent test of the core, finds 2 and 4.

**Symptom.** A node restarted on a radio of 0.3 Mbit/s, and 621 of its 10,000 ships ended as `lost` after 8 cycles and got new IDs. A tracker that restarted with its old numbers
on a lossy radio lost 241 of 1,500.

**Cause.** The limit of 8 cycles assumed that the request carries the row of each restart. It carries 24, and a new boot knows no ended track. A reused number ended its track even sooner.

**Fix.** If no source of a radar is older than one restart window, its ended tracks wait until each source of that window has a binding, and 3 cycles more, for up to 60 cycles.
The source log states all of that, so a new leader waits too. A reused number does not end a track while restarts are pending.

**Rejected.** Waiting for any unbound birth of the window: in a backlog every vanished target would be a ghost.

**Tests.** `the_tracks_of_a_rebooted_radar_wait_for_its_first_reports_but_not_for_ever`, `a_tracker_that_restarts_with_its_old_numbers_keeps_the_ids_whose_rows_are_late`.

**Cost.** The waiting tracks are stale beyond the limit for a ghost, and list their old numbers beside the tracks that have them now.
