# Clutter kept a radar's vanished ships in the picture

**Found by** the independent test of the fixes of late restarts, find 2. No release has it.

**Symptom.** With 14 false tracks a second in a patch of 1 km, ships that vanished 12 km away stayed listed for all 40 s that were observed.

**Cause.** The root postponed every end of a radar while that had more restarts than a request holds. New clutter near ended clutter counts as a restart, so there were always more.

**Fix.** Pending restarts keep an ended track for the 8 cycles that any probable restart gets, and no longer.

**Test.** `restarts_that_are_always_pending_postpone_no_end_beyond_8_cycles`. The test that demanded the ID after 12 cycles of pending rows is now an expected failure.

**Cost.** A restart whose row is over 5 cycles late gets a new ID. A request could state which ends its pending rows concern; that was not tried.
