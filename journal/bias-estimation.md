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

## The estimate across a reboot and a failover

In `harbour-restarts` all 28 radars reboot at once. A log of the lists that went out with the prior showed that in 5 of 6 seeds every
radar had a reply and still no estimate for 2 to 4 cycles. The roots of that scenario have no backbone, the leader changes often, and a new solver
was empty until the first statistics. The wrong guess was that the first reply came too late.

| option | seeds that hold, of 16 | violations |
|---|---|---|
| unchanged | 3 | 81 |
| The radar keeps its estimate, as an oracle for a file on its disk | 9 | 27 |
| A new solver takes the means from the saved roster, beside the old command for an estimate over 2.5° | 6 | 120 |
| **The same, without that command** | 5 | 47 |

The roster already saves the means every 10 cycles, so this needs no format and no disk on the radar. The third row applied a gross estimate
twice, once as a bias and once as a correction. The last row includes the changes of `misalignment.md`. Any change of timing changes which seeds fail,
so 16 seeds do not separate it from the oracle. The doubles that remain begin at a reboot, with the bias known. A partition root without a saved picture has no estimates.

## A range bias between two senders

A mean range term needs associated targets, and at 300 m there are none. It would also add a quarter to each head's statistics, and between two sensors nothing
tells whose it is. It was not built. Instead the search for a misalignment first tries a radial offset against the sensors of the same platform, and each
adds half of it to its range sigma. Offsets of 300, 400, −600 and 1,500 m now give one track for each of 8 ships; the limit was 250 m. A range scale is still not modelled.
