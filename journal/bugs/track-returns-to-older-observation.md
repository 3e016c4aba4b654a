# A track returned to an older fix, or to older radar data

**Found by** the independent test of clients.

**Symptom.** A boat switched its AIS off and turned round. When the radar lost it, the track jumped 560 m to the
prediction of the old fix, as fresh, and raised a false `entry`. And a track that ADS-B had carried for a dead radar
went back to that radar's time and altitude when ADS-B fell silent.

**Cause.** Who carried a track depended on the transponder's timeouts, and not on who had observed the target last.

**Fix.** A fix from before the radars' last observation carries the track only if it is fresh and that observation
fits it without a manoeuvre. Otherwise the emitter still inherits the ID, but goes on from the radars' observation,
stale, until its next fix. An emitter that a new leader restores from a radar track does the same, so it no longer
loses the ID if that track ends before the first report. Silence no longer ends the carrying.

**Rejected.** Always going on from the newer radar observation would let a moored ship drift for 3 minutes with the
noise of the radar's velocity. Ending the track would renumber every ship that turns as it leaves the coverage.

**Tests.** `crates/fusion/tests/transponders/handovers.rs`, `a_ship_keeps_its_id_if_its_radar_track_ends_just_before_an_outage`.

**The checker** required the older observation in both cases. It now also accepts a stale track that keeps the
observation of an earlier picture, which it has tested there.
