# A scan of over three configured periods was never observed

**Found by** the independent client test.

**Symptom.** 230 of 300 positions were stale.

**Cause.** Each track timed out before its next update, so there was no interval to measure.

**Fix.** A track that has timed out still gives the interval to its next update.

**Test.** `a_scan_period_beyond_the_track_timeout_is_observed`.
