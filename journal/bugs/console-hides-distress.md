# The console hid a distress

**Found by** the independent test of the console at c7adeaa, finds 1 to 4.

**Symptom.** A new distress was the last row of a long list, only a count during a replay, and behind the panel of a track on a phone. A filter hid an acknowledged beacon, and a mask the second ship of an alarm.

**Cause.** The list was the only place of an alarm, and its tests asked whether a row existed, not whether it was in view. Filters had no exemption, and masks ignored `other`.

**Fix.** A bar above all panels shows the open distress alarms of the live picture. The list scrolls to the newest, and comes to the front on a phone, unless a form has the focus: the first version cut a note short. Sorting distress first was rejected, since rows must not move under the pointer.

**Test.** `web/tests/visibility.test.ts`, which clicks at screen coordinates and asks which element is on top.
