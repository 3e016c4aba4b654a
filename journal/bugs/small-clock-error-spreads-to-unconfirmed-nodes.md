# A clock error of under 2 s spread to nodes without a confirmed time

**Found by** the independent time test. A radar with a right clock took the time of one replica that was 1.8 s ahead, and showed aircraft 400 m off.

**Cause.** [The rules for unconfirmed time](../unconfirmed-time.md) took times within 2 s for the same, so the radar's own clock counted as a vote for the replica's time.

**Fix.** Times are the same within 0.6 s beyond the bounds of their measurement, which covers the common phase of a partition. A narrower limit only for following the next hop was rejected: two right clocks would no longer correct a third.

**Test.** `a_clock_error_of_under_two_seconds_spreads_to_no_unconfirmed_node`.

**Cost.** An error of under 0.6 s can still spread.
