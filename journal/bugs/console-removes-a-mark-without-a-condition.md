# The console removed a mark without a condition

Found by the independent console test. One officer pressed Remove just after another had classified or watched the track. The mark was gone, and nobody was told.

**Cause.** The removal sent no `expected`.

**Fix.** It expects all four fields as they were when the form opened. The mark as last drawn would not do: the watch state is not visible while the form is open.

**Test.** `web/tests/changes.test.ts`, "a removal expects the mark as it was opened…", which fails without the fix.
