# The sources of an absent radar counted as evidence

**Found by** the independent test of fusion at c7adeaa, finds 2, 3, 12 and 14.

**Symptom.** With one of two radars dead, a heading jump of the other cleared its own alarm, and tracks were 3.6 km off with
`accuracy_m` 32. Two cut-off radars made the root undo a repair. A dead and a drifted radar outvoted a healthy one. A fresh
aircraft kept the last altitude of a dead height finder, 1,600 m off.

**Cause.** `TrackState::sources` states which sources have not ended. Nine places read it as the sources that agree with the track
now: corroboration, its restoration, the refutation of a suspicion, the witnesses, the single-sensor tracks of a search, the counts of
agreement, the groups of the common bias, the links between suspected duplicates, and the smallest frame error. The altitude was held
while `sync_cycle` had not advanced, which is for ever for a dead radar.

**Fix.** `registry/current_sources.rs` states once whether a source supplies data: its radar is not silent, its feed works, and its log
does not have it as coasting. A track without such a source takes the largest frame error of its
radars. The same test is derived from a saved picture, so the frame errors stay exactly removable.

The association still counts listed sources. It learns detection rates from them, and a late request must not change a binding.

**Changed check.** `missing_altitude` demanded the altitude of a radar that had been cut off for any time, which only a frozen value
can satisfy. It now excuses a source after an outage of 8 cycles. The audit in `tools/` already demanded an established radar.

**Tests.** `crates/fusion/tests/alignment/absent_witnesses.rs`, and `a_fresh_aircraft_loses_the_altitude_of_a_dead_radar`. All five failed before.

**Cost.** A radar whose last three requests were lost is no witness, so a correction can wait. A new leader that starts from a picture of
c7adeaa can understate the accuracy of an affected stale track, until that has data.
