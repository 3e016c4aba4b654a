# Sensor error models: compass, hull, slant range and error scale

## Problem

The first build of the new association had untuned error models. On `field` it broke `true_picture`
in every seed (`accuracy_optimistic`, and 2,100 cases of `missing_altitude`), and a head sent bias
statistics in every cycle. With the [independent feeder](independent-feeder.md), 4% of the fresh tracks
were more than 3 `accuracy_m` from their target, and fused aircraft were worse than the best radar.

Most experiments ran in a throwaway loop without a radio, which replayed `field` or the feeder's track
lists through radars, heads and root, and split the errors by kind of target and number of sources.
"Replay" marks those figures. The feeder's four recordings are the default (seed 1), the harsh one,
and seeds 3 and 4.

## Heading: each head aligns its radars in every cycle

A compass that wanders by 0.3° changes by 0.1° in 1 to 3 s, which is the delay of the root's loop. A
head holds hundreds of shared targets, so it solves for every radar's remaining heading, and for its
rate, by weighted least squares with the targets eliminated. That takes no airtime and no state.

| `field`, replay, 30 cycles | root's loop alone | with the heads' alignment |
|---|---|---|
| RMS error of ships with 5 or more sources | 16.0 m | 12.6 m |
| that error over `accuracy_m` | 1.26 | 1.01 |
| all tracks beyond 3 `accuracy_m` | 1.12% | 0.38% |
| radars' statistics a cycle | 1,578 | 537 |

The second column also has the first hull model and the slant changes below. They hardly touch the first two
rows. In simulation the bytes on air fell from 5.66, 5.95 and 5.78 MB a cycle to 5.26, 5.41 and 5.40.

- The prior of a radar is widened when its own tracks agree on a larger angle. The test is a
  self-normalized sum, so one wrong binding cannot trigger it. The rate has no other prior, and a radar
  without false speed is not solved for.
- The statistics are linearized at the head's solution, so their format did not change. They go out
  every fourth cycle, unless a radar's position is still uncertain or its error scale is far off.
- **Wrong guess:** that `heading_bias_rms_error_deg` of 0.27° showed a slow loop. The figure compared
  the estimate with the constant bias, so it measured the wander that the estimate rightly followed.
  Against the true heading, the root's estimate is off by 0.13° in the replay.
- **Failure:** a compass that swung by 0.11°/s gave targets at 17 km a false speed of 30 m/s. They fell
  outside the gate of the calibration, and the radar counted as misaligned. A group that fails the gate is
  now tried again with the speed error of a usual wander.

## Hull

| model | `field`, replay: long ships with 2 sources beyond 3 `accuracy_m` | feeder, replay: `outlier_share` |
|---|---|---|
| Long or short, displaced along the course | 13.6% | 0.042, 0.067, not run |
| Four classes of length, their shares learned by each head, the unknown keel as independent noise | 5.1% | 0.030, 0.048, 0.079, 0.069 |
| The keel as three unknowns that all radars share | 5.3% | 0.030, 0.053, 0.087, 0.085 |
| **Also an echo from the nearer end at every aspect** | 4.5% | 0.017, 0.035, 0.049, 0.054 |
| **With a common error of 5 m in `accuracy_m`** | | 0.014, 0.028, 0.043, 0.047 |

- Independent noise was wrong in principle: radars on one side of a ship see the same point, so their
  agreement is no evidence of a short hull. Sharing the keel did not help the feeder by itself, because
  a cosine law still expects radars 60° apart to disagree, and the feeder's echo does not.
- The echo from the end costs `field` 3% of the accuracy of short ships, and 7% of that of long ones.
- The three unknowns explained two boats that drifted 600 m apart as one ship. The displacement is now
  clamped to that of the longest hull.
- A prior with more medium hulls (45, 40, 10 and 5%) gained nothing: 0.017, 0.037, 0.047 and 0.051.
- A common error of 20 m over the root of the number of radars gave 0.011, 0.024, 0.040 and 0.043, but
  overstated the error of a few well-surveyed radars by 1.4. It was replaced by the fixed 5 m.

What remains: a long ship that all radars see from one side is shown up to 100 m towards them, and no
measurement can tell. A quarter of the feeder's ships are over 100 m long.

## Slant range

- **Velocities.** A tracker that works on slant plots reports the velocity of the plot, and the generator
  that of the aircraft. Covering both with variance would have cost 60 m/s of sigma at 15 km. A radar
  instead learns which it has, since a plot outruns a ground velocity across the line of sight. With the
  conversion (and the alignment), the feeder's aircraft went from 109 to 46 m RMS, and from 20 to 14 m/s.
- **Ships.** A fitted altitude let the plot of an aircraft join a moored ship 6 km away, and the picture then
  showed the plot in place of seven marine radars. With a surface source the altitude is now at most 1,500 m,
  and a plot never replaces a ground position. All tracks of the default recording: 158 to 33 m RMS.
- **Inferred altitudes** were used up to a ground sigma of 70 m. Beside radars that are good to 15 m, that put
  tracks 100 to 280 m from both the aircraft and its plots. The limit is now 1.2 times the error of a plot.
  `small` with only 2D radars: 15, then 21 of 24 seeds.
- **The error of an unprojected plot** came from a quadrature of four points, which missed a tenth of it.
  With the closed form and a ceiling of 11 km, error over `accuracy_m` went from 1.20 to 1.03. These few tracks
  are kilometres off, so they decide `accuracy_honesty` on `field`, and make it vary by ±0.12 between seeds.
- **Altitude.** The root keeps the last measured one while a source can still hold it, and projects plots with it.
  A head sends a late source if it has the first altitude. That left 1 to 4 of the 2,100 cases in a run, and
  none once the altitude also followed its sources to another track.

## Error scale

The scale is learned with a gain that starts near 1, and errors of twice the stated ones are learned in 5 cycles.
Scales below 1 are no longer allowed. The feeder's trackers state a velocity sigma that allows for manoeuvres,
which straight flight drove to the old limit of 0.5. The unknown biases of a cold start drove it to 0.89.

Five cycles are too late for a crowd, whose first bindings then take up to 35 cycles to undo. A start from 1.5 times
the stated sigmas, in place of 1.2, took `small` with doubled errors from 3 to 10 of 12 seeds. Plain `small` held in
all 12 either way. One seed of `reference` formed in 3 cycles instead of 2.

**Not adopted:** a threshold for manoeuvres from the median change of velocity of a radar's own tracks. In the
replay it lowered the feeder's outliers from 0.014, 0.028, 0.043 and 0.047 to 0.011, 0.029, 0.041 and 0.037. It also
widened the gates: the default recording got 1.2 ID changes per target hour, and false merges, where it had none.

## `not_fresh`

A head's position step was half the smallest sigma of a message. For a radar with no neighbour, that sigma is
mostly the unknown bias, so the step was about 30 m and rounded the new observation to the prediction. Steps are now
at most 4 m from a head and 8 m from a radar, which changes nothing for default sensors in a network. Search seeds with `not_fresh`: 9 of 600 in the first build, and 0 of 600.

## Time of a head

`head_flush_s` of the benchmark: the flush of labelled tracks on one core of a loaded host, the range of four alternating runs.

| | 3,000 tracks | 60,000 tracks |
|---|---|---|
| Every group fused with hulls twice | 1.2 to 1.7 ms | 40 to 61 ms |
| **Hull shares from 200 groups, no hull fit where they are negligible, at most 6,000 tracks calibrated** | 0.7 to 1.1 ms | 10 to 15 ms |

Holding 2 measurements inline in place of 8 changed nothing.

## Live runs of the feeder

Real nodes on a loaded host, 200 cycles, seeds that no experiment had used. The released build is seed 1.

| figure | limit | `74a94ca` | seed 31 | seed 32, `--offset-s 2100` | seed 33, `--offset-s 3600` |
|---|---|---|---|---|---|
| `duplicate_share` | 0.005 | **0.228** | **0.018** | **0.014** | **0.013** |
| `false_merge_share` | 0.001 | 0 | 0.0007 | 0 | 0.0003 |
| `id_changes_per_target_hour` | 1 | **1.96** | 0 | 0 | 0 |
| `surface_accuracy_ratio` | 1 | 0.69 | 0.53 | 0.76 | 0.73 |
| `air_accuracy_ratio` | 1 | **2.16** | 0.67 | 0.50 | 0.49 |
| `accuracy_honesty` | 1.5 | **3.36** | 1.29 | **1.83** | 1.50 |
| `outlier_share` | 0.01 | **0.171** | **0.026** | **0.053** | **0.050** |

Seeds 21 to 23 had duplicate shares of 0.008 to 0.011 a few commits earlier. The builds were not compared on one seed.
Each of the 18 longest duplicates began with a local air track that its own tracker had led 1 to 13 km away from its
aircraft, where a separate track is the right answer. Four of them came back, and then took 10 cycles or more to rejoin.

## The model of a source

The covariance of a source is the sum of four terms:

- what the radar states, times its learned error scale. After a jump of over 3.5 sigma at an unchanged velocity, the radar widens it while the track recovers, unless an eighth of its tracks have jumped;
- the bias that may remain after correction;
- the prediction from its last observation, which continues a turn that two successive updates have shown;
- an acceleration that its tracker has not followed yet. Each radar learns its tracker's lag from
  its own turning tracks. All radars err alike in a turn, so fusion does not reduce this term.
  An acceleration that is impossible, or that two equally new observations refute, widens only its own source.

| case | model |
|---|---|
| An air track without altitude | Its range is a slant range. It is projected with a measured or recent altitude, or with one that two such radars imply. If none is known well, the picture shows one radar's plot, with a large `accuracy_m`. An implied altitude is not shown, and a measured one for as long as a source can hold it, plus 10 cycles. Earth curvature and antenna height are ignored. |
| A long hull | Each radar sees the end that faces it, up to 160 m along the keel. The displacement is fitted to the aspect angles, with the hull lengths that each head learns for its area. A ship that is seen from one side only is shown up to 100 m towards the radars. |
| A wandering compass | In each cycle, a head estimates each radar's remaining heading error and its rate from shared targets. |
| A radar without the air domain | Its track can be an aircraft of another radar below 1,500 m, at a cost of 5 nats. If both stand at one site, it must be faster than 40 m/s. |
| A source of unknown domain | It takes the domain that the other sources state. Without one it is modelled as an aircraft above 40 m/s or if the slant ranges show an altitude, and otherwise as a ship with a larger `accuracy_m`. |

A track is `air` if a source states that, else `surface` if one states that, else `unknown`. It also becomes `air` once its
displacement proves over 40 m/s. It keeps a domain for 30 cycles after the last evidence.

`accuracy_m` is the root of the trace of the fused covariance, with a common error of 5 m, and the distance to each neighbour times the probability that a tentative source is that neighbour's. A source that arrives after its head
has reported is listed in the track, but counts in neither the position nor `accuracy_m`.
