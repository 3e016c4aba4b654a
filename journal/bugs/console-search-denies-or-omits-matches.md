# The console's search denied or omitted matches

Found by the independent console test. An MMSI or a partition's ID was "not in the hour before". A text that matched things of two kinds gave one, with no hint of the other.

**Cause.** Everything was looked up as a global ID, and the kinds had a fixed precedence.

**Fix.** All kinds feed one list, which the archive's match joins when it comes. The message says what the archive cannot be searched for.

**Test.** `web/tests/readings.test.ts`, "search offers a choice…", which fails without the fix.
