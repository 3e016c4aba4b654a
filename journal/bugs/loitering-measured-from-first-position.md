# `loitering` missed a boat that circled within the distance

**Found by** the independent test of the clients at c7adeaa, find 2.

**Symptom.** No circle or patrol line that was wider than `distance_m` raised an alarm.

**Cause.** The point of the definition was the track's own first position, which is on the rim.

**Fix.** An episode keeps the three waypoints that determine the smallest circle around its course. A bounding box was rejected: it accepts a square whose corners are 41% too far.

**Test.** `a_course_loiters_if_it_is_within_the_distance_of_any_point`.

**Cost and limits.** The circle of three points is a lower bound, so the rule errs towards an alarm. A straight course of under twice the distance in the duration now counts, as the definition says.
