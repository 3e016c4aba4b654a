# A step of a radar's clock during a pause renumbered its targets

**Found by** the independent core test, in a partition.

**Cause.** The test for reused numbers predicted across the gap by the time stamps, which included the step of an hour. Every moving track failed it.

**Fix.** It predicts by the time that passed on the monotonic clock.

**Test.** `a_clock_step_during_lost_lists_ends_no_source`.

**Cost.** None.
