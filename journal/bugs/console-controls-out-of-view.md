# The form of Past, and other controls, were out of view

**Found by** the independent test of the console at c7adeaa, finds 12, 13, 18 and 20.

**Symptom.** Its fields were 22 px wide. A new panel could open below the window, and a small phone had no chart. A search did not mention gaps.

**Cause.** The style sheet makes each form a row, nothing scrolled the column, and the chart had no least height. The tests filled fields by script.

**Fix.** The form is a block, a panel scrolls into view when it opens, and the toolbar of a phone scrolls. The result states the missing time.

**Test.** `the form of Past is usable`, `all controls of a small phone`.
