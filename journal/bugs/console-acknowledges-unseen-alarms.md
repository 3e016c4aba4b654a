# The console acknowledged unseen alarms

Found by the independent console test. Ack all sent 294 IDs for 200 rows, of which few were in view.

**Cause.** It took the open alarms of the picture.

**Fix.** It takes the rows that came into view at least a second before the press. The cost: a long list must be scrolled through to be acknowledged.

**Test.** `web/tests/changes.test.ts`, "only the alarms that were in view…", which fails without the fix.
