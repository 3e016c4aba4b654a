# The end of squawk 7500 or 7600 raised a false emergency

**Found by** the independent test of the distress fixes after c7adeaa, find 1. It was a regression.

**Symptom.** Two receivers heard 7600 with its emergency flag. One decoded the next squawk later, or never, and a new `emergency` was raised.

**Cause.** Each source held the flag, but all shared the squawk.

**Fix.** An input [drops a flag that its squawk explains](../distress-sources.md).

**Test.** `the_flag_of_squawk_7600_is_no_distress_of_its_own`.

**Cost.** `distress` is now `active` for each transmitted 7500 or 7600, also without the flag. A source with the flag and no squawk at all can still cause the false alarm.
