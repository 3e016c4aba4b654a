# A new leader closed its second cycle before most tracks had arrived

**Found by** the fault search: `track_too_old` in one picture after an outage of the roots (seeds 42, 127 and 201).

**Cause.** A cycle waits for the tracks that were fresh in the last picture. After an outage, few are. In seed 201 the leader waited for 35 of 256 tracks, and closed after 24 ms. Only a partition root waited for the tracks of a radar that had just joined, and only for those that a survey had listed as stale.

**Fix.** Every root merge waits once for all tracks of a radar that has joined it or has returned.

**Test.** `a_new_leader_awaits_the_stale_tracks_of_radars_that_return_from_a_partition`. The three seeds have no `track_too_old`.

**Cost.** If that radar's next report is lost, one picture waits for the deadline.
