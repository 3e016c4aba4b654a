# Testing freshness instead of believing it

## Problem

Track age rewards a system that shows a prediction and calls it age 0. Positions cannot expose
that: one second of dead reckoning errs by 1 to 7 m, and the sensors by 15 to 42 m. The only thing
that a prediction cannot know is the noise that the generator draws in that cycle.

## The sample

For a matched track of age 0, `d` is the change of its error since the last picture, and `w` is the
new noise of its listed sources, weighted by inverse covariance. Taking errors instead of positions
removes turns, and taking their change removes constant bias. For a prediction, `d` is independent
of `w`, so the angle between them is uniform whatever the system does.

## Options

The rates are calculated, for the default sensor.

| statistic | evidence per predicted sample | verdict |
|---|---|---|
| Regression slope over the run | – | Passes a system that fakes one cycle in ten, and a source change dominates it. |
| Sign of `d·w`, likelihood ratio of 0.5 against 0.75 | 0.14 | Robust, but one track needs 140 cycles, which is longer than most runs. |
| Gaussian likelihood ratio | 1.25 | Needs a model of the scale of `d`, which depends on the system under test. |
| **Angle, uniform against wrapped Cauchy with concentration c** | −ln(1 − c²): 0.45 at 0.6 | Bounded per sample and free of scale. Chosen. |

A CUSUM with threshold 20 runs for each track, each 25 km square and the whole picture, so a fake
cannot hide among honest tracks. An ideal fusion measures a mean cosine of 0.82, and the product
0.69 to 0.70.

## A wrong guess

The first version used c = 0.6 everywhere. On `reference` it raised 19 alarms in steps 2 to 5. It
assumed that a fresh track holds the data of all its listed sources, but while the network forms a
track often holds only a few, and sources move between tracks. One source of 15 gives a mean cosine
near 0.1 to 0.25, and c = 0.6 drifts toward an alarm below 0.34. Such a track is fresh by the
definition, so the test was wrong.

Two changes fixed it:

- c is scaled by the best possible accuracy over the claimed one, which is the correlation between
  a fusion of some sources and that of all. The claim is capped at the worst source, so inflating
  `accuracy_m` cannot turn the test off, and it would show in `accuracy_honesty`.
- Areas use c = 0.25. They need 310 predicted samples instead of 45, which one picture of `small`
  exceeds sixfold.

A test now feeds tracks that use one source, a different one in each cycle, and expects no alarm.

## Review

The verdict on both changes is in [checker-definitions.md](checker-definitions.md#independent-review).
They stand. The review changed which sources give the noise: those that can deliver, where it had
been only the connected ones.

## A small share of predictions

The angle test needs most samples of an area to be predicted. With 5% predicted, the mean cosine of the product
falls from 0.69 to 0.66, while an honest fusion of the best two sources has 0.57. No threshold on angles separates them.

A prediction has another signature: the track lies on its own last state, extrapolated. These are the shares of
honest tracks of `reference` within 1.2 m of that point, by the length `w` of the fused new noise:

| `w` | share of tracks | ideal, all sources | ideal, best two | released product |
|---|---|---|---|---|
| 2 to 4 m | 29% | 4.3% | 2.4% | 5.4% |
| 4 to 6 m | 24% | 0.4% | 1.7% | 1.9% |
| 6 to 8 m | 14% | 0.08% | 1.0% | 0.8% |
| 8 to 11 m | 11% | 0.02% | 0.4% | 0.3% |

| option | verdict |
|---|---|
| Compare the density at the prediction with that in a ring around it | It needs no model, but the product has a peak there (78 tracks within 0.8 m, and only 13 more within 1.2 m, for `w` of 4 to 6 m). Its reports are quantized residuals. It would fail an honest system. |
| Compare each picture with the system's earlier ones | Blind to a steady 5%. |
| **Allow a chance of (1 m / `w`)², and run a CUSUM of a mixture against it** | That is e times the bound for any Gaussian step, and twice the product's rate or more. Chosen. |

One alternative has 2% predicted and uses `w` over 7 m. It finds scattered tracks. The other has 20% and uses `w`
over 2.2 m. With only 25 km squares it missed 500 neighbouring tracks in the corridor, where many sources leave
little noise and 500 are a small part of the square. Squares of 2 km find them.

On the released product's recording of `reference`, a random 5% of predicted tracks raised an alarm in 50 of 50
pictures, and about 500 scattered ones in 5 of 5. The unaltered `reference`, `narrowband`, `failures` and `field` raised none.

A track gives no such sample if one of its sources has no new observation, as between two slow scans: a track that
rests on that source is fresh, and lies on its prediction. A system that adds random jitter to its predictions
evades this part of the test, and is left to the angles.

## Slant range and slow scans

An ideal fusion of all sources raised 10 false alarms in 70 cycles of `field`, and 21 with 100 fast aircraft over 2D
radars. The slant range error of such a track changes by far more than its noise, so its angles are nearly uniform.
Weakening a sample by the size of the change left one alarm: that size depends on the angle, and the bias cancels the
signal to first order. Tracks with such a source now give no evidence from angles. The dead-reckoning test still covers them.
The [review](checker-definitions.md#review-of-the-corrections-to-the-stricter-checker) found that too loose, and replaced it.

That left 7 alarms in 120 cycles, on fast aircraft. Extrapolating a scan that is seconds old through a turn changes
the error by tens of metres a cycle. c is now scaled by the share of the noise in that change, which comes from the
truth alone. That left none. With scans at the cycle boundary, as on `reference`, neither rule changes anything.
