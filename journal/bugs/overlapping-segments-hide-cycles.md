# Overlapping segments hid saved cycles

**Found by** the independent operator test.

**Symptom.** After a restore from a directory with the backups of two replicas, 40 of 127 saved cycles answered 404, with `history_complete`.

**Cause.** Replicas cut their segments differently, so one segment can lie within another. The lookups walked back from the newest segment and stopped at the first that ended too early. A refill looked for the segment to extend in the same way, and a start without a log continued from the segment that began last.

**Fix.** `coverage.rs` answers these questions for any set of spans. A lookup walks on until no earlier segment can be long enough. A start continues from the segment that ends last, also if a stale log exists.

**Rejected.** Deleting nested segments at the start would delete the copy that is needed if the outer one turns out to be damaged.

**Tests.** `crates/archive/tests/files/overlaps.rs`, with random mixtures of four replicas' segments.

**Cost.** A start lists the newest directory of the history. A nested segment stays until it expires.
