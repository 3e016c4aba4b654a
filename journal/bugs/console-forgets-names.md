# The console forgot names

Found by the independent console test. The rows of a lost ship and of an acknowledged alarm became "Track 13".

**Cause.** Names came only from present tracks with a mark or an open alarm.

**Fix.** The page keeps the last identity of each listed track, and after a reload asks the archive for one missing identity with each picture.

**Test.** `web/tests/readings.test.ts`, "a name outlasts the acknowledgement…", which fails without the fix.
