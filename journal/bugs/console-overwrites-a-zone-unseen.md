# The console overwrote another officer's zone unseen

Found by the independent console test. Saving a new name after a conflict reverted the other officer's shape. With simultaneous saves, the second Save was refused too.

**Cause.** A conflict only replaced the draft's revision, and took it from whichever picture was shown when the answer came.

**Fix.** The form waits for the picture with the other version, merges three ways, and lists what changed and what a save would replace. Marks do the same.

**Test.** `web/tests/changes.test.ts`, "renaming a zone keeps the shape…", which fails without the fix.
