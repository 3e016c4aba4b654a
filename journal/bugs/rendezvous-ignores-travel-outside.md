# `rendezvous` missed vessels that travelled outside the zone

**Found by** the independent test of the clients at c7adeaa, find 3.

**Symptom.** Two boats travelled 900 m each, and met in a zone that was 800 m wide. There was no alarm.

**Cause.** Travel was followed only for tracks that were inside and passed the filter.

**Fix.** It is followed up to 1,000 m outside, whatever the filter.

**Test.** `travel_outside_the_zone_or_its_filter_counts_for_a_rendezvous`.

**Cost and limits.** Travel before the zone was drawn is unknown. Following it without a zone would cost every network a record for each track.
