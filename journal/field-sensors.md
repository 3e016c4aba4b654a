# Sensors that behave as real ones do

## Problem

The association was developed against radars that never miss, state their errors truly, and report
at once. Real trackers do none of that. The generator needed those effects, without changing one bit
of the ground truth of existing scenarios, because recorded runs are checked against regenerated truth.

## Decisions

**New draws have their own streams, or none.** Error scale, latency, wander, hull lengths and the
setpoints of legs come from new streams. Visibility and misses are hashes of the radar, the target and
the minute or the rotation of the beam. So a target without a track needs no state, and a missed pass
stays missed in every step until the beam returns. A digest of five scenarios, computed with the
released generator, is a test. The `tracks` tables of both programs were also equal on `small`,
`biased`, `clumped` and `sudden-crowd` (1.46 million rows).

**The lag is filtered once for each target and time constant, not for each local track.** A filter
in the track would start without error, so a track that restarts in a turn would be right while the
others lag. The point of the key is an error that fusion cannot average away.

**The true sigma takes the lag at the largest acceleration**, as the checker does for a turn since
the last observation. The instantaneous lag error would be stricter, but is 0 on every straight leg,
where no tracker can know that the leg will go on. For an aircraft at 200 m/s and 3°/s behind a lag
of 3 s, this adds 47 m and 31 m/s in quadrature.

**`misalign` transforms finished observations, by their time stamps.** With real processes, the
generator computes a cycle 0.4 s before its boundary, and learns the nodes of a fault only 0.04 s
before it. A transformation can be applied then, and gives the same list as in the checker, which knows
every fault in advance. Going by the time stamp keeps a coasting track where it was observed.

**Latency delays the start of a track, but not its end.** A track of a target that has vanished or
left the range is dropped at once, as with a slow scan, so every local track has a target.

**The speed is constant in a turn.** Legs and turns then stay in closed form, and the time at which an
accelerating leg leaves the area is the root of a quadratic.

**A replayed altitude is now that of the time of the observation.** A slow scan used to report the
altitude at the cycle boundary with an earlier position. This is the one change to existing truth. It
needs a replay with `alt_m` and a scan period above 1 s, and shows in no `truth` table of tracks.

## Measured

`time_world`, milliseconds to advance one cycle on one thread, in the optimized development profile.
Old and new ran alternately on a saturated machine, so only the ratios mean anything.

| scenario | local tracks | released | with the new keys built in |
|---|---|---|---|
| `reference` | 161,000 | 61, 67, 81 | 77, 71, 80 |
| `biased` | 130,000 | 82, 79, 77 | 82, 90, 78 |
| `field` | 133,000 | | 121, 132, 132 |

## The fault search

Drifting groups, faults of 20 to 120 s and changes of speed and altitude are drawn on top of the earlier
scenario of each seed. With the released association, and the checker just after it gained settled pairs
and moved IDs, 87 of the seeds 1000 to 1099 passed. Seven had doubles, eight listed a source twice, and
one moved an ID. The share mixes the effects of the new draws and of the stricter checker.

The cases of fixed failures were seeds, which lose their meaning when the generator changes. They are now
files in `crates/sim/tests/regressions/`. For that, the reordering and the torn writes moved from the
options of the simulator into the scenario, which also lets `simulate` repeat a failing seed.
`cut_off_during_track_break.toml` is seed 22688, whose test was removed when its fix was reverted.
