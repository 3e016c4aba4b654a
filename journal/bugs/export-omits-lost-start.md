# `export` exited 0 without the lost start of the history

**Found by** the independent test of the storage fixes.

**Symptom.** With a damaged first segment, it omitted 54 of 60 requested cycles.

**Cause.** The times of a leading gap are unknown, so the timeline begins after it, and `export` took that for the start.

**Fix.** If the range begins before the timeline, `export` asks for the preceding cycle. That answers 404 at a true or expired start, and 503 in a gap.

**Tests.** `an_export_fails_if_its_range_reaches_into_a_lost_start`.

**Cost.** One request. Such an archive needs `--from`, and the error names the value.
