# Export and time lookups waited for the check of the whole archive

**Found by** the independent operator test.

**Symptom.** After a restart of all roots on 40 hours of history, `export` and `/v1/timeline/T` answered 503 for 3.5 minutes, also for the newest cycles.

**Cause.** Only a read shows whether entries without a picture [hide an outage](timeline-omits-outage.md) in a segment. Every query asked for all outages, although a lookup needs those of one segment, and `export` skips unsaved cycles anyway.

**Fix.** A query names the cycles for which the timeline must be exact. Elsewhere an unchecked segment counts by its name. A lookup reads the segment of its cycle. `export` and the console ask for `approximate=true`.

**Rejected.** Storing the picture counts would not help the first start after an upgrade or a restore.

**Test.** `an_unchecked_archive_has_an_exact_timeline_at_the_requested_cycles`.

**Cost.** One query parameter. Until the check ends, the console's bar can omit an outage of under a minute, and the exact list of all gaps still answers 503.

**Why that 503 is no bug.** The promise is that the timeline lists every gap of over 10 s, and a restart may cost time but no right answer. No promise bounds the time of the check. An earlier answer would either omit outages, which was a bug, or read every segment, which is the check. Saved cycles, lookups, `export` and the console do not wait for it.
