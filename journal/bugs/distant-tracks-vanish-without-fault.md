# A radar over 2,000 km from its tracks dropped them all, with a healthy feed

**Found by** the independent test of the connectors, with latitude and longitude swapped in `sensor.position`.

**Cause.** `prepare_report` filtered silently, after the health of the feed was decided. It also passed a track near the
antipode, mirrored, and speeds that the decoder then clamped.

**Fix.** The distance is tested before the projection, and the limits are those that a picture holds. The radar logs rejected
tracks and counts them in `tracks_rejected`. If it rejects all, its feed has the fault `targets_rejected`.

**Tests.** `a_track_that_no_report_can_hold_is_left_out`, `tracks_that_are_too_far_from_the_sensor_are_counted_and_are_a_feed_fault`.

**Cost.** A track over 3,000 m/s or 1,000 km of altitude is left out, where it was shown with a wrong value.
