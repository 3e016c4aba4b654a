# The altitude for a slant range had a lifetime of its own

**Found by** the independent test of connectors at c7adeaa, finds 2 and 16, and a lead.

**Symptom.** After a reset a ship was 6.4 km off. An aircraft that switched its transponder off jumped by 3 km after 40 s, and lost its ID.

**Cause.** The decoder kept altitudes by number for 40 s, and did not know when a track ends. A reset flag that no status had cleared also hid the next reset.

**Fix.** The altitude is part of the entry in `TrackTable`, and applies only if the corrected position continues that track. For three scans the list has that altitude and the corrected range. Then it has the slant plot, which the root corrects, under the same generation. A reset flag is a repetition only within 13 s or three scans.

**Test.** `the_altitude_of_a_track_does_not_pass_to_the_next_one_with_its_number`, `a_track_that_loses_its_altitude_continues_as_a_slant_plot_until_that_returns`, `a_second_reset_counts_although_no_status_has_cleared_the_first`.

**Wrong guess.** The first fix listed the corrected range without an altitude, as c7adeaa did for 40 s. It kept the ID, but the root corrected the range again, to an error of 3.8 km.

**Rejected.** Clearing the map on RDPR leaves the number that is reused without TRE.

**Cost.** A track without a stated velocity has no entry before its third plot, so a garbled altitude in those delays it.
