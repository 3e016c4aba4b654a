# A manual speed stayed in use after a slow departure

**Found by** the independent test of clients and connectors.

**Symptom.** A vessel left its manual position at 1.8 m/s. A buoy with a relative vector was fresh and moving in 30 of 30 pictures.

**Cause.** [A departure](replaced-manual-position-returns.md) was judged by two successive fixes, whose noise needs a limit
of 2 m/s. Everywhere else, rest ends at 1 m/s.

**Fix.** A mean speed over 1 m/s counts too, if it holds over both the last 3 s and the last 10 s. The buoy is then fresh and moving in 0 of 30 pictures.

**Rejected.** A limit of 1 m/s between two fixes takes noise for motion. The 10 s alone would refuse a right manual speed after one step in the fixes.

**Tests.** `a_manual_speed_converts_no_relative_vector_after_a_slow_departure`, and
`a_step_in_the_fixes_of_a_distant_antenna_does_not_interrupt_a_manual_speed`, which passes without the fix too.

**Open.** A vessel that drifts at up to 1 m/s counts as at rest (`a_manual_speed_converts_no_relative_vector_of_a_drifting_vessel`).
Just above that speed, noisy fixes can admit the manual speed for 5 s at a time. No lower limit was tried.
