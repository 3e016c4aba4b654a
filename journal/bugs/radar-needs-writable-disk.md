# A radar with a full disk or a damaged boot counter never started

**Found by** the independent operator test.

**Cause.** Every error of that file was fatal, although the clock replaces a lost disk.

**Fix.** With a set clock, the radar logs a warning and takes the number from the clock. If it cannot store that, it waits one second, so that the next start gets a larger one.

**Test.** `a_set_clock_replaces_a_damaged_or_unwritable_counter`.

**Cost.** That second.
