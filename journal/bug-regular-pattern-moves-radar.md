# Two rows of buoys, or a few unrelated ships, moved a healthy radar by kilometres

**Found by** the independent fusion test (rows of buoys), and the independent client test (blind areas, 8 of 24 seeds).

**Cause.** Four inliers of any transform were enough.

**Fix.** The evidence of a match is its likelihood over the local density of tracks that move alike, and a miss counts against.
The transform costs its prior: little for a rotation about the radar, and most for a rotation with a shift. 9 nats must remain.
Tracks that a second transform matches too are a pattern, and count only for a rotation about the radar that beats every rival.

**Tests.** `congruent_regular_patterns_stay_distinct`, `a_regular_pattern_does_not_prevent_a_correction`. With blind areas, 24 of 24
runs of real processes had no displaced track, and 2,060 runs of the fusion code alone had no correction.

**Cost.** A shifted radar that shares only a regular pattern is not corrected. Nor was one whose heading error of 10° moved a
stationary grid by more than its spacing: the best rival was within 3 nats.
