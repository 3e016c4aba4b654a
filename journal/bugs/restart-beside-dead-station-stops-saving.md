# One dead station and one restart stopped all saving

**Found by** the reading of the manual at c7adeaa (row 1), and shown by the independent operator test.

**Symptom.** One of three roots is down, and a second restarts. Nothing is saved until the third returns, or an operator accepts data loss.

**Cause.** Any absent member could hold the only copy of a saved cycle, because nothing recorded that it had taken no part.

**Fix.** The leader [excludes an absent member](../excluding-absent-members.md) by a committed membership, and a comparison of logs does not wait for it.

**Tests.** `crates/tier-tests/tests/root_tier/exclusions.rs`, `no_saved_cycle_is_lost_under_repeated_exclusions`, and `recovery/model.rs`.

**Cost.** An excluded member that returns cannot stand in for a survivor that has failed meanwhile. A second fault before the exclusion still stops the tier; no rule is safe there.
