# Bias estimation: one rigid patch for each head

## Problem

An uncorrected 0.5° displaces a target by 105 m at 12 km. The exact normal equations couple every
two radars that share a target, and the heads that see those targets are not where the solver is.

## Options

The first two were compared on paper only.

| option | bytes from a head with 40 radars | drawback |
|---|---|---|
| All blocks between pairs of radars | up to 25,000 | several times the head's tracks |
| Each radar against the fused tracks, on its own | 2,200 | A rotation or shift that a neighbourhood shares looks like no error, and never converges. |
| **The same sums, with one unknown rigid motion for each head** | 2,200 | chosen |

The chosen model has the exact gradient and overstates the curvature, so each solution moves toward
the exact optimum. Conjugate gradients solve it for 600 radars in about 1 ms. A fading Kalman filter
for each component smooths the solutions and gives the sigma that widens the covariances.

## Measured

In a loop without a radio, RMS over 600 radars:

| cycle | `biased`: heading | `biased`: position | `biased`: accuracy ratio | `reference`: heading |
|---|---|---|---|---|
| 0 | 0.083° | 12.6 m | 0.45 | 0.017° |
| 1 | 0.042° | 9.8 m | 0.43 | 0.018° |
| 10 | 0.028° | 7.8 m | 0.28 | 0.014° |
| 30 | 0.023° | 6.8 m | 0.27 | 0.011° |
| 80 | 0.016° | 5.4 m | 0.24 | 0.009° |

On `reference` the wide prior costs two cycles: the accuracy ratio is 0.474, 0.458 and then 0.430.

## Left as it is

- On `biased` the true error is 8% to 16% above `accuracy_m`. The position errors that neighbouring
  radars share converge slowly, and the stated sigma does not cover them.
- Groups with a close neighbour get a weight of 0.05, because a wrong pairing confirms the bias that
  caused it. This was not measured on its own.
- A test of a false merge first failed because the solver explained the growing distance as a bias.
  The two boats were the only shared targets. With 29 more, the track splits.
