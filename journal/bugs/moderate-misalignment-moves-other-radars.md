# An error of 260 m moved the other radars too, without an alarm

**Found by** a sweep over the size of the error.

**Cause.** Such a radar still associates, so the bias solver took the error. Its normal prior explained it by a shift of all three
radars and a common rotation of 0.7°.

| prior | mean error of a track |
|---|---|
| Huber at 2 or 3 sigmas | 65 m, 86 m |
| None for a radar above 1.5 times the median | 126 m: the rotation hides the outlier |
| **Solve again without the prior of each of the 4 largest, and take a clear winner** | under 40 m; the others' estimates are within 3 m of 0 |

An estimate over 2.5° or 200 m raises the alarm.

**Test.** `an_error_that_the_bias_solver_absorbs_raises_an_alarm_and_moves_no_other_radar`.

**Cost.** Four more solutions while one radar's position stands out.

**Still open.** Tracks are off for the cycles that the
solver needs, and for longer if few targets are shared.
With 7 radars and 400 m, every promise holds in 1 of 8 simulated runs
from the start and in 3 of 8 after a sudden fault, against 1 and 2 before. The expected failure is
`a_small_sudden_misalignment_displaces_no_shared_track`.

## Two radars

**Found by** the random sweep in `crates/fusion/tests/alignment/sweep.rs`, with sudden errors of 3° to 6° or 250 to 900 m.

**Cause.** The solver split the error, since only a position could be a fault, and only with a third radar. The faulty radar also
displaced the shared tracks, so the sources of the healthy one jumped, and were corrected.

**Fix.** A heading can be the fault too, and the lead of one fault over another adds up over solutions. If two remain, neither radar is moved, and both
have the alarm. A known fault keeps its wide prior. A step of the stated position that the radar's earlier speed does not explain gives it that prior
at once, anchors the fit of its jumps, and keeps the jumps of its neighbours from counting as faults.

| 200 layouts each | before | after |
|---|---|---|
| sudden error: corrected | 110 | 187 |
| sudden error: healthy radar displaced by over 100 m, or given a correction | 69, 8 | 5, 0 |
| 3 to 5 radars, error from the start: corrected | 197 | 198 |

**What failed.** Moving neither radar, by itself, raised the false corrections from 8 to 13: the tracks stayed displaced for longer. At a gain of 25, it also
gave 1 of 200 networks with ordinary biases an alarm, so it needs 50 (0 of 1,000). Below that gain, two radars still share an error that one has from its start.

**Cost.** Eight more solutions instead of four while one radar's bias stands out.

**Still open.** In 8 of 1,000 layouts the healthy radar gets a correction (`gives_the_other_radar_no_correction`). The likely cause is that a jump is
measured against a track that already holds the fault. Sources that are bound by chance calibrate both radars (`chance_bindings_displace_no_healthy_radar`),
and can hide the error (`over_a_compact_group_raises_an_alarm`). The search lacks their own positions.

## The attribution by a position step is undone

The independent test of that change found three regressions on real processes, each with two radars:

- The repair of a radar that was 250 m off from its start left tracks 160 to 190 m off, without an alarm.
- One outlier of the healthy radar, and a shift of the other 15 s later, corrected the healthy one by 800 m.
- A sudden shift of 800 m was corrected wrongly in 5 of 13 runs, against none.

A step of the stated position does not tell a fault from a repair or a spike. Its tests stay, as expected failures where they fail.
