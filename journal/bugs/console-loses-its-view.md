# The console lost its view

Found by the independent console test. Follow ended when the pointer moved by a pixel in a double click, and rotating a tablet neither kept the centre nor fitted again.

**Cause.** Any move counted as a drag, and a resize kept the top left corner.

**Fix.** A drag takes 10 pixels of a single pointer. A resize keeps a chosen centre, or fits again.

**Test.** `web/tests/readings.test.ts`, "follow mode survives a double click…", which fails without the fix.
