# One wild speed overrode two radars

**Found by** the independent connector test.

**Symptom.** One TTM sentence with 999.9 kn gave a ship 448 to 515 m/s.

**Cause.** The largest acceleration of any radar widened the errors of all, in proportion to their age, so the
newest value won. The same step dominated the estimate of the tracker's lag.

**Fix.** An acceleration above 5 m/s² (30 in the air) plus 0.3/s times the speed widens only its own source,
and is no evidence of lag. Dropping the update at the feed would also drop real targets that exceed the limit.

**Test.** `one_impossible_speed_does_not_outweigh_radars_that_agree`,
`an_impossible_speed_does_not_change_the_lag`.

**Cost and limits.** A real manoeuvre beyond the limit shows later.

**Open: a possible but wrong speed** counts as a manoeuvre that one radar has seen first
(`one_possible_speed_does_not_outweigh_radars_that_agree`, an expected failure).

**Tried and undone.** Such a speed widened only its own source if two radars with an observation at most 1 s older showed no
acceleration. The independent test then turned aircraft beside two radars with a latency of 100 to 300 ms. Their observations
predate the turn, so the only right radar was outvoted: 3.1 m/s of error against the best radar's 1.5, on 16 of 16 seeds and
without any fault. `turn_beside_late_radars` guards that case. A witness would have to be no older, its tracker's lag included.
