# The console ignored a linked time with a plus sign

Found by the independent console test. `#time=…+02:00` opened the live picture.

**Cause.** The fragment was parsed as a form, in which `+` is a space.

**Fix.** `parseFragment` keeps it, also in a write token.

**Test.** `web/tests/readings.test.ts`, "a link takes a time with a positive offset…", which fails without the fix.
