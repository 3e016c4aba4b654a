# A picture did not wait for overdue tracks after a lost request

**Found by** `search` seed 51 at bfb3493, as `track_too_old`.

**Symptom.** Two of three heads died for 3 s on lossy radios. Four tracks were 4 cycles old in one picture, which stated that age. Their data arrived about 15 ms after it was closed.

**Cause.** A picture waits for a stale track only if a request of the previous cycle has made it [overdue](../overdue-tracks.md). In cycle 29, the root got neither the radar's request nor its data for these tracks. So the picture of cycle 30 did not wait for them.

**Fix.** The root goes on awaiting a requested track in the last picture that may lack it. That alone left the track 4 cycles old while its head was dead, because the radar had no reply either. So a radar without a reply now repeats a first direct report once.

**Cost.** That repetition bypasses the heads, even if the first report had arrived.

**Tests.** `the_picture_waits_for_an_overdue_track_after_a_lost_request`, `a_radar_repeats_an_overdue_track_once_if_it_gets_no_reply`.
