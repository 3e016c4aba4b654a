# A clock step raised the alarms of all running episodes

**Found by** the independent check of the record of clients at c7adeaa, find 10.

**Symptom.** The roots' clocks were an hour ahead for 10 s, and five ships raised `dwell` after 15 s of 1,800.

**Cause.** A duration was a difference of cycles, which includes those that a step skips.

**Fix.** Each zone saves the skipped cycles, and its episodes use a clock without them.

**Test.** `a_duration_omits_a_clock_step_and_includes_an_outage`.
