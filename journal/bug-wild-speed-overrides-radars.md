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

**A possible but wrong speed** still counted as a manoeuvre that one radar had seen first. It now widens only its own source too,
if no other radar has an acceleration, and two have an observation that is at most 1 s older and precise enough to show it
(`one_possible_speed_does_not_outweigh_radars_that_agree`). With fewer such radars, nothing tells it from a manoeuvre.

**Its cost.** The start of a manoeuvre shows only once a second radar has seen it. In 50 s of `field`, the ratio of the error to
that of the best radar went from 0.042 to 0.045. Over 30 seeds of `small`, ambiguous ID cases went from 69 to 73, with no violation.
