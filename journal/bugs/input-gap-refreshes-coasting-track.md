# A gap in the input made a coasting track fresh

**Found by** the independent test of clients and connectors.

**Symptom.** After a pause or a NOGO of 8 s, a coasting track was fresh at an age of 10 to 12 s. The limit was 3.75 s.

**Cause.** The observed scan period was the median of the last 64 intervals, taken to be independent. One gap lengthens an
interval of every track, so with 50 tracks it became the median, and was also stored for the next start.
The observed latency had the same mistake: an observation from within a gap counted as late when it was repeated after it.
Native version 1 feeds share this code.

**Fix.** A longer median counts once it has lasted three scans, and an interval across a pause of the node never does.
An observation from before the end of a gap is no sample of the latency. A gap is a silence of over 1.5 times the usual one.

**Rejected.** To exclude only pauses and NOGO misses an outage of the sensor's link. A gap of a fixed 1.5 scans would
hide the latency of a sender of batches.

**Tests.** `a_nogo_makes_no_coasting_track_fresh`, `repeated_pauses_make_no_coasting_track_fresh`,
`lost_lists_of_a_version_1_feed_make_no_coasting_track_fresh`.

**Cost.** A scan that really slows down is followed up to three scans later. Until then its tracks are stale between
updates, and time out in its first scan if it is over three times as slow. So `scan_period_s` should be the longest period.

**Still open.** Until a version 1 feed has shown three intervals, its oldest track sets the scan period
(`the_first_version_1_list`). That list equals the first one of a slow sensor.
