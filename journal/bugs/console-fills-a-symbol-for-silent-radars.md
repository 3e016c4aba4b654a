# The console filled a symbol for silent radars

Found by the independent console test. A track kept the symbol for two confirming radars after one or both had fallen silent.

**Cause.** The symbol shared its flag with the filter, which must not hide vessels at the moment of a cut.

**Fix.** Each has its own flag, and the symbol counts only watching radars. It costs 8 bytes a track in memory.

**Test.** `web/tests/readings.test.ts`, "a silent source fills no symbol…", which fails without the fix.
