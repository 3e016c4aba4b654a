# A sensor restart during a fault of the roots moved all IDs

**Found by** the independent record test.

**Symptom.** A sensor restarted and renumbered its targets. Its feed returned during a restart of the roots or a cut, and all 8 IDs
moved 6 km.

**Cause.** A new root merge assumes that its picture holds every end up to the radar's last request. But a radar without a feed goes
on sending requests, and then dated its ends just after its last list. They counted as the ends of earlier tracks.

**Fix.** An end is dated after the last request that lacked it. Dating it at the first new list was rejected: after a pause, that
once made a restarted track look concurrent with the old one.

**Second cause.** The IDs then ended as `lost` in 4 of 4 restarts of the roots. An ended track was dropped once all its numbers were
bound again, and an upload of labels binds them one picture before the report that would resume it. It now waits for that data.

**Third cause.** A picture counts a request that was omitted on a saturated channel as received, although the report with an end
may be lost. When the number of such a delayed end is reused, the radar adds an end in the cycle before. Letting the root accept
each end after a track's last data was rejected, since an upload can bind a live source to a stale track.

**Cost.** At most one more end for each reused number.

**Tests.** `a_number_that_is_reused_after_a_feed_outage_takes_no_id_after_a_failover` moved an ID in 1,932 of 7,500 cases, and
`a_number_that_is_reused_after_omitted_requests_takes_no_id_after_a_failover` in 312 of 576. Now none does.
`targets_that_exchange_their_numbers_in_a_partition_resume_their_ids` shows the second cause.

**Open.** On a saturated channel the ID still moves if the reuse is at most one cycle after the last omitted request, and the old
leader gets neither the end nor the new track. The picture would have to hold the cycle of the last real request.
`a_number_that_is_reused_just_after_an_omitted_request_takes_no_id_after_a_failover` is an expected failure.
