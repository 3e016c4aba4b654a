# An outage or a failover of the root ended or silenced transponders

**Found by** the independent connector test and the independent record check.

**Symptom.** After 40 s without a majority, an aircraft that was heard throughout ended as `lost` and got a new
ID. One on a radar track was `silent` for a picture, which raised a false `entry`. A new leader ended the tracks
of a cut-off receiver.

**Cause.** Silence was the age of the fix, whether or not the root had been listening. And a restored emitter
has no known receiver, which counted as an up-to-date one.

**Fix.** Silence and expiry are measured up to the last cycle in which the merge could have heard a fix, by the
clock that radar tracks expire by. Ages stay true. `lost` needs a known receiver that is up to date.

**Tests.** `an_outage_of_the_root_merge_silences_no_transmitter`,
`a_new_root_merge_neither_ends_nor_refreshes_the_track_of_an_unreachable_receiver`.

**Cost.** `silent` and `lost` come up to 10 pictures late after a failover. A transmitter that no receiver
reports to the new leader stands, stale and `silent`, until the stale limit. Saving each receiver's ID would
avoid that, at a cost in every keyframe.
