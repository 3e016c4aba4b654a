# A radar that rejected most of its tracks was shown as watching

**Found by** the independent test of the fixes of alarms, find 1. It was a regression of the [fix of the backlog](rejected-tracks-count-as-backlog.md).

**Symptom.** With 90 of 100 tracks rejected, the picture listed 10 and showed the radar as watching. c7adeaa did not.

**Cause.** The root derives both the backlog and the coverage from the radar's `track_count`, which no longer had the rejected tracks.

**Fix.** The radar applies the root's limit of unlisted tracks to its rejected ones, and beyond it sets `is_starting`, which a root of c7adeaa also shows as not watching. Its own picture, which had the fault in c7adeaa too, states the same. A feed fault would have named the cause, but it also stops the radar's valid tracks.

**Test.** `a_radar_that_rejects_over_a_tenth_of_its_tracks_is_not_watching`. `rejected_tracks_do_not_count_as_a_backlog` read its tracks from a picture with a watching radar, and so required the bug. It now reads the last picture.

**Limit.** The rejected and the otherwise unlisted tracks each have the tolerance of 8%.
