# One radar at 0° N 0° E moved the tracks of the others by 3,900 km

**Found by** the independent tests of fusion and of the connectors.

**Symptom.** Fresh tracks of healthy radars alternated between their targets and 28° N 2° E in saved pictures.

**Cause.** A head took the plane of a cycle from the first report. The decoder then clamped coordinates of 5,660 km to 3,000 km.

**Fix.** A head has one batch for each group of radars within 500 km of an origin. The decoder refuses a value beyond its
limits, which no accepted track reaches. Rejecting 0° N 0° E in the feed was not built: any wrong position has this effect.

**Tests.** `crates/fusion/tests/wrong_positions.rs`, and `a_large_value_is_decoded_or_refused_but_never_clamped`.

**Cost.** One more message from a head for each distant radar.
