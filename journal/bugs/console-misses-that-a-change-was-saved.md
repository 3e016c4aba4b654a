# The console missed that a change was saved

Found by the independent console test. After a lost answer the form stayed a draft while its mask was in force, and a second save blamed another officer.

**Cause.** Only the answer could confirm a change.

**Fix.** Each later global picture is compared with the uncertain changes. The first comparison was too literal: a replica also drops repeated and closing corners, besides rounding and trimming.

**Test.** `web/tests/changes.test.ts`, "a picture confirms a mark and a zone…", which fails without the fix.
