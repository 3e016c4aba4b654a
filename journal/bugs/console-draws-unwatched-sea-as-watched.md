# The console drew unwatched sea as watched

Found by the independent console test. At 63° N, a range of 111 km reached 2.2 km too far south.

**Cause.** Coverage was a circle on the Mercator chart.

**Fix.** It is a polygon of points at the true range, with 16 to 720 edges by its size on the screen.

**Test.** `web/tests/readings.test.ts`, "the coverage of a long range…", which fails without the fix.
