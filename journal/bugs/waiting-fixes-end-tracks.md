# A receiver with many ships lost the aircraft that it heard

**Found by** the independent connector test.

**Symptom.** With 2,000 ships on a radio of 1 Mbit/s, an aircraft had three IDs in 140 s.

**Cause.** One turn through the waiting fixes took longer than the aircraft's timeout, and the root assumed that
4 cycles of contact deliver every fix.

**Fix.** A report states the longest wait of an unsent fix, and that time is no silence.

**Test.** `fixes_that_wait_for_the_radio_end_no_track`.

**Cost.** One byte in each report.

**Wrong at first.** Fixes were also ordered by their wait over their timeout. The independent test of the fix
showed that a distress beacon then appeared after 37 s, so the longest wait goes first again
(`a_fix_with_a_long_interval_waits_no_longer_than_one_turn`).
