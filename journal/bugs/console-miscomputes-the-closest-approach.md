# The console miscomputed the closest approach

Found by the independent console test. At 63° N the result depended on the order of the ends: 1,170 m for a true 41 m.

**Cause.** Both courses were taken against the first track's north, in one plane.

**Fix.** Each course is taken against its own bearing to the other end, and the time is iterated on constant true courses, as the chart's vectors are drawn. Geodesics would give 0.15 NM in that case.

**Test.** `web/tests/readings.test.ts`, "the closest approach at 63° N…", which fails without the fix.
