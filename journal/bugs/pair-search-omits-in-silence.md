# A crowded zone missed approaches in silence, or took seconds

**Found by** the review of the manual at c7adeaa, row 35, and the review of crash and hang risks at c7adeaa, by reading.

**Symptom.** A zone with over 10,000 pairs skipped its most crowded cells without a sign. One cell of 4,000 ships built 8 million pairs, and one of over 4,472 was skipped whole.

**Cause.** The limits were tested between cells, and their effect was not reported.

**Fix.** The inner loop tests both limits, and a pair within the distance counts as 20 comparisons. Any omission raises an `overload` alarm, which a flood of the zone's own alarms does not displace.

**Test.** `a_zone_with_too_many_pairs_raises_one_overload_alarm_that_its_flood_does_not_displace`.

**Cost and limits.** The approaches beyond the limits are still missed. A program of c7adeaa shows the alarm as the trigger of its zone, with track 0 as `other`.
