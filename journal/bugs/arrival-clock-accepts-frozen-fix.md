# With the arrival clock, a frozen fix counted as current

**Found by** the independent test of the fixes of inputs and the console.

**Symptom.** 40 s after the last new fix there was no fault, and a fresh track was 514 m off.

**Cause and fix.** `clock = "arrival"` skipped the test for repetition, which needs no clock. It no longer does.

**Test.** `a_repeated_fix_is_not_current_on_the_arrival_clock`.
