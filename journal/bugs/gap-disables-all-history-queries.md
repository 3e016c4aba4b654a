# One gap, or full disks, disabled every history query

**Found by** the independent operator and storage tests.

**Symptom.** After a restore from a backup with a hole, the timeline, track histories and `export` answered 503 for good, also for new cycles. They did the same while all disks were full.

**Cause.** The reader skipped gaps silently, so the API had to require `history_complete` for every range.

**Fix.** The reader fails inside a gap, and the status has `partial_history` when the archive knows its gaps. The API then answers whatever lies outside them.

The timeline depends on all cycles, so it waits for the refill. Once every member has answered that it lacks a gap, the timeline lists the cycles of the gap as saved, and they answer 503. Listing them as an outage was rejected, because `export` would then succeed without them.

**Tests.** `history_gaps.rs` in the tests of the API and of the root tier.

**Cost.** One more field in the status.
