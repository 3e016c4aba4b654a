# Slow disks delayed a `stale` alarm by a picture

**Found by** the independent test of clients and connectors.

**Symptom.** With syncs of 1.5 s, one of three alarms followed five stale pictures, not four.

**Cause.** The [limit of the age](root-outage-raises-stale-alarms.md) grew by the skipped cycles before each of the
last four pictures. Some of those before the oldest one precede the track's last data, and are no part of its age.

**Fix.** Only the three gaps between the four pictures count. The saved format keeps its fourth count.

**Test.** `cycles_skipped_before_the_last_data_delay_no_stale_alarm`.
