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

## A loose grid of 1,024 targets

**Found by** the independent test of the operator's tools. Without a fault, radars that shared no target were moved by 30 km.

**Cause.** Only a rival from the same search showed a pattern. The search is bounded and repeats, so one of them found no rival.
A sweep showed a second cause: 180° about the radar maps a grid onto a parallel one, and counted as a clear rotation.

**Fix.** Each result is tested against its shifts to neighbouring references. A rival is measured by its matches alone, since on a loose grid
the misses cancel them. It is dismissed if a sign test shows that its residuals are larger. Within a pattern, a lattice's symmetry is no clear rotation.

**What failed.** Three matches by chance then vetoed 3 of 100 corrections in random traffic. The two matches that any transform fits no longer count.

| 100 layouts each | before | after |
|---|---|---|
| distinct loose grids, false corrections | 2 | 0 |
| grids on opposite sides of a radar, false corrections | 7 | 0, over a wider range of sizes |
| random traffic, corrected | 100 | 100 |
| a shared loose grid, corrected | 95 | 91 |

**Tests.** `crates/fusion/tests/alignment/sweep.rs`.

**Cost.** Up to 24 more hypotheses in a search that has a result. A heading error of 60°, 90°, 120° or 180° over nothing but an exact grid only raises the alarm.
