# A radar with a long latency was not shown as watching after its start

**Found by** the test of the fix for [late first lists](late-first-lists-look-watching.md), which caused it.

**Symptom.** After a restart without a target in range, or a cold start with a latency of 12 s, the radar was not watching for about its latency.

**Cause.** A picture takes the track count from the request of the cycle before. While the next list can be the first with
tracks, that count says nothing. To believe it gave `false_coverage`, and to disbelieve it gave `not_watching`.

**Fix.** In those cycles the radar also sends a request with each list. The root merge counts that request, and then the
first tracks, as one missing track. If the request is late, the radar is not shown as watching in that picture.

| step | seeds with `not_watching`, for radars that join a running network |
|---|---|
| Before | 16 of 16 |
| The request alone, at either priority | 7 of 16: a complete picture closes after 10 ms |
| The root merge waits for the request | 3 of 40: it closed before the first tracks |
| It also waits for those | 0 of 40 |

The release aedcfb8 has `false_coverage` in 20 of these 40.

**Rejected.** An empty list of the previous boot proves no empty sea, because a power cut restarts the sensor too.

**Tests.** `restart_with_long_latency`, `joining_with_long_latency`, `first_tracks_when_established`.

**Cost.** A radar that starts with empty lists delays two pictures, by 70 ms in the measured run. From its fourth empty list
on, a radar is shown as watching, as promised, even if its sensor is still within its first latency. A sensor that is not
ready must send no list.
