# The console hid a failed change

Found by the independent console test. A change whose panel was closed before the refusal came showed no error, and a zone's drawing was lost. A notice of a lost feed stayed after the feed had returned.

**Cause.** The outcome was a string in the state of the component that sent the change.

**Fix.** `marks/changes.ts` holds outcomes for the page. A notice names its change and can reopen the drawing.

**Test.** `web/tests/changes.test.ts`, "a refusal is shown after its panel has closed…", which fails without the fix.
