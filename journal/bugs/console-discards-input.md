# The console discarded input

Found by the independent console test. A note was lost on opening another track's form, and a corner dragged during a save was lost.

**Cause.** There was one draft for all marks, and any confirmation closed the zone's form.

**Fix.** Each track has its own draft. A form closes only if it still equals what was sent.

**Test.** `web/tests/changes.test.ts`, "a corner that is dragged during a save…", which fails without the fix.
