# The console misstated search results

**Found by** the independent test of the console at c7adeaa, finds 10, 11, 19, 27 and 28.

**Symptom.** Past listed a ship twice, and counted its time outside the circle as inside. "track 1" matched every audit record with a 1. Typed addresses and marks vanished without a warning, and a count hid the chart of a phone.

**Cause.** A result has one entry for each track and address, with only its first and last time. The filter matched parts of numbers. Nothing kept the hidden list or guarded a reload.

**Fix.** Past joins the entries of a track and states both times, and a number matches as a whole. The form keeps its list, a reload asks first, and the count is translucent.

**Test.** `the form of Past is usable`, `a number in the filter of the log`, `a conflict in a watch list`. None covers the reload or the count.
