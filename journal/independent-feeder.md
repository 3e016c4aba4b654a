# An independent feeder

## Problem

The generator and the fusion model have the same authors, and the released association mirrored the generator: its
scenarios held, while real trajectories through realistic sensors left 36% of aircraft duplicated. More generator keys
cannot show the assumptions that both still share. `tools/run_feeder.py` therefore has its own world, and reaches the
nodes only through the fleet file, the native feed and `watch`.

## Decisions

| question | choice | why |
|---|---|---|
| Add noise to the truth, or track plots? | Track plots, with real association | Lag in turns, correlated errors, breaks, clutter tracks and swaps then arise by themselves. A local track that changes its target under one number does not exist in the generator. Here 0.4 to 0.8% of surface track cycles change their label, mostly among moored vessels |
| Simulate while feeding? | Simulate first, then play | The lists depend only on the seed, a slow host cannot distort them, and the same file serves offline replay. The default takes 27 s |
| What is the truth of a local track? | The origin of most of its last 5 plots | With the last plot alone, one stolen plot would count as a swap. This was not measured |
| Judge vessels that are moored metres apart? | Only for completeness | 48% of due target cycles on the Solent are within 5 sigma of a neighbour. Their cases are printed as ambiguous |

Two first versions were too kind:

- **Independent clutter and misses.** With 4-of-5 initiation, no surface radar ever confirmed a false track, and 0.53 to
  0.63% of track cycles were new, where the first list alone gives 0.5%. With clutter that returns and shadows that last,
  0.2 to 2% of local tracks are false, and 0.61 to 0.81% are new.
- **The best radar by plot error alone.** That was often the 2D radar, whose median error is 247 m through slant range. The released
  build then had an air accuracy ratio of 0.42. Against the best 3D radar, the same pictures have 2.16.

## Measurements

Solent recording, 200 cycles, one run each, on a loaded host. **Default** is seed 1 with 15 radars. **Harsh** is
`--seed 2 --offset-s 3000 --radars 24 --aircraft 50 --detection-probability 0.8 --clutter-per-scan 25
--compass-sigma-deg 0.6 --max-error-scale 2`. Commit `74a94ca` ran with `--undeclared-sensors`. The oracle is a throwaway
script that groups local tracks by their true label and averages them by true sigma, without any bias estimate. It shows
that the scorer raises no false alarm, and is no floor for association.

| figure | limit | `74a94ca`, default | `74a94ca`, harsh | oracle, default | oracle, harsh |
|---|---|---|---|---|---|
| `completeness` | 0.999 | 1 | 1 | 1 | 1 |
| `completeness_with_ambiguous` | 0.95 | 0.993 | 0.991 | 1 | 1 |
| `duplicate_share` | 0.005 | **0.228** | **0.257** | 0 | 0 |
| `false_merge_share` | 0.001 | 0 | **0.0011** | 0 | 0 |
| `id_changes_per_target_hour` | 1 | **1.96** | **2.63** | 0 | 0 |
| `ids_moved` | 0 | 0 | **1** | 0 | 0 |
| `surface_accuracy_ratio` | 1 | 0.69 | 0.80 | 0.63 | 0.52 |
| `air_accuracy_ratio` | 1 | **2.16** | 0.86 | 0.65 | 0.77 |
| `accuracy_honesty` | 0.5 to 1.5 | **3.36** | **4.30** | 0.93 | **1.53** |
| `outlier_share` | 0.01 | **0.171** | **0.284** | 0.003 | **0.016** |

The longest duplicates are aircraft whose 2D and 3D tracks stand 0.4 to 4.7 km apart for most of the run. The limits were
set before any run, and are meant for the default conditions.

## The radars

`--radars` (15) are located near random targets, and take these profiles in turn.

| profile | range | scan | latency | plot errors | tracker | platform |
|---|---|---|---|---|---|---|
| `ship` | 11 km | 2.5 s | 0.4 s | 15 m, 0.35° | alpha-beta | 6 m/s |
| `coastal` | 18 km | 3 s | 0.8 s | 8 m, 0.12° | Kalman | fixed |
| `air-3d` | 30 km | 2 s | 0.3 s | 20 m, 0.25°, 120 m in altitude | Kalman | fixed |
| `drone` | 9 km | 1 s | 0.2 s | 10 m, 0.3° | Kalman | 22 m/s |
| `air-2d` | 35 km | 4 s | 0.6 s | 30 m, 0.2°, slant range | alpha-beta | fixed |

A plot is made when the beam passes. It lies towards the near end of the hull, and one in 30 has three times the
error. Targets in one resolution cell give one plot, and each is hidden for about 12 s in every 400. A tracker
assigns plots by global nearest neighbour, confirms at 4 of 5 scans, and deletes at 5 misses. So local tracks break,
follow clutter, and swap targets. The stated covariance omits the compass, the hull and the error scale.

| option | default | meaning |
|---|---|---|
| `--detection-probability` | 0.9 | per scan; a quarter less at full range |
| `--clutter-per-scan` | 8 | new false plots, of which 15% return in each next scan |
| `--compass-sigma-deg` | 0.3 | of the bias, and on a moving platform also of the wander |
| `--max-error-scale` | 1.4 | a radar's plot errors are 0.8 to this many times those of its profile |

## The figures

The first 10 cycles are left out. A local track's target is the origin of most of its last 5 plots. A target is **due**
if one local track has followed it for 4 cycles without [coasting](../docs/promises.md). It is **ambiguous** if, in the last 10
cycles, another target was within 5 sigma of a plot, or one radar had two tracks of it. Ambiguous cases are counted apart.

Tracks and targets are paired one to one. A track must list a source of its target, and lie within 6 sigma plus the largest error
of that target's local tracks. Shares are of the due, unambiguous target cycles.

| figure | limits | meaning |
|---|---|---|
| `picture_share` | 0.98 or more | cycles with a global picture |
| `completeness` | 0.999 or more | due targets that are paired |
| `completeness_with_ambiguous` | 0.95 or more | the same, over all due targets |
| `duplicate_share` | up to 0.005 | the target has had an unpaired track in 4 successive pictures |
| `false_merge_share` | up to 0.001 | a track has had current sources of two targets, over 5 sigma apart, in 4 successive pictures |
| `id_changes_per_target_hour` | up to 1 | other than by a merge into an older ID, while some radar held the target throughout |
| `ids_moved` | 0 | an ID is paired with another target than before, and none of its local tracks changed to that target |
| `surface_accuracy_ratio`, `air_accuracy_ratio` | up to 1 | RMS error over that of the radar with the smallest plot error, a 3D one if possible, for targets with 3 current local tracks or more |
| `accuracy_honesty` | 0.5 to 1.5 | RMS of the error over `accuracy_m`, for fresh tracks |
| `outlier_share` | up to 0.01 | fresh tracks over 3 `accuracy_m` from their target |
