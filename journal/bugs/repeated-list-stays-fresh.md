# The tracks of a stopped feed stayed fresh one cycle too long

**Found by** an independent test of the core.

**Symptom.** A sensor took its lists 0.7 s into each second, and stopped. A track was still fresh 2.3 s after its last observation, where the limit is 1.8 s. Its `age_cycles` then stayed 1 too low.

**Cause.** The wait of such a list for its cycle [counts as latency](../late-lists.md). It was computed again for each repetition of the held list, and so grew to 1 s.

**Fix.** The wait is that until the list's first report.

**Cost.** One lost list can now make the tracks of such a feed coast for a cycle, as it does those of a punctual feed.

**Test.** `the_repetition_of_a_list_with_its_own_phase_adds_no_latency`.
