# A read-only disk with the best log blocked a restart of all

**Found by** the independent storage test.

**Symptom.** All replicas stop, the leader with one more entry, and its disk returns read-only. Nothing is saved, and `recover` is refused.

**Cause.** Only the replica with the best log could coordinate, and it had to write.

**Fix.** The best writable member copies the missing entries, or a checkpoint, and then coordinates. The same serves a best log that removes its own replica from the members. Ignoring the extra entry would be wrong: it may be saved, with its second copy on a disk that was rolled back.

The first version requested another copy while it coordinated, and the answer cancelled a forced round.

**Tests.** `crates/archive/tests/root_tier/read_only_logs.rs`.

**Cost.** One more round trip and one sync, in this case only.
