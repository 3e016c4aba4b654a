# A failover forgot a position jump, and an error that the bias estimate corrected

**Found by** the independent test of the alignment fixes. A radar 100 km off was watching without an alarm, and one 300 m off
lost its alarm, and at its next restart its correction.

**Cause.** Only the leader's memory held both, and the last position of each radar.

**Fix.** The control state holds the gross bias estimate and the start of the jump. A new leader takes the last positions from the
saved picture. If a radar restarts when the solver has no estimate for it, the saved one becomes a correction.

**What failed.** The jumps of the tracks did not show the repair of 260 m, which is within their gates. The step of the stated position does.
Restoring only the last position passed the test of a jump during a failover, but not its run on real processes. That passed once the
restore also marked the radar as corroborated.

**Tests.** `crates/fusion/tests/alignment/persistence.rs`.

**Cost.** Two optional fields in the record of a faulty radar. A restore reads up to 64 tracks of each radar once more.
