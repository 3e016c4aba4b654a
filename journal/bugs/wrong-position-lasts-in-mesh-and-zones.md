# One wrong position or range stayed in the mesh and in a zone

**Found by** the independent test of the connectors, from the code.

**Cause.** A node's longest link and a zone's sensor range only grew. The first made link estimates ignore motion, and the second
widened the flooding of routes. One neighbour set the hop length, and a head predicted its load in its own plane.

**Fix.** No link over 420 km counts, and the reach starts again when the longest link halves at once. A sensor range over 60 km
lasts only while a radar requests it. A head does not project a distant track.

**Tests.** Unit tests in `link_length.rs`, `balanced/coverage.rs` and `region/report.rs`. No broken promise was traced to this:
before the fix, `balance` held in 9 of 9 simulated runs of 100 radars, with one or five of them 1,400 km off.

**Not changed.** A zone can still have a wrong position as its site. That decides which head gets a track, and no coordinate.

**Cost.** A radar that sees beyond about 53 km sends one small request in 5 cycles.
