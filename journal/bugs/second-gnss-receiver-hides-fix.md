# A receiver without a fix hid the fix of the other

**Found by** the independent test of the sensor fixes, find 4. c7adeaa did not have it.

**Symptom.** An autopilot that streamed GPS2_RAW without a fix at twice the rate of GPS_RAW_INT had no position.

**Cause.** One counter of successive messages without a fix served both receivers, which assumes equal rates.

**Fix.** Each receiver has its state. A fix outweighs the other receiver for 5 s.

**Test.** `the_fix_of_one_receiver_counts_at_any_rate_of_the_other_until_it_is_silent`.
