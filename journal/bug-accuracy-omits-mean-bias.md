# `accuracy_m` omits the mean bias of a few radars

**Found by** the independent test of the core fixes. With 5 radars whose biases are 0.5° and 20 m, 5.8% and 14.2% of the fresh tracks of two runs on real processes were over 3 `accuracy_m` off. Without biases every promise held. Earlier releases have it too.

**Cause, by the code.** The solver states the variance of a bias as if all other radars were exact. The mean bias of n overlapping radars, 20 m / √n on each axis, is unobservable and stays in every track. The picture adds only a constant 5 m.

**Fix.** The root merge groups the radars that tracks link, and computes the variance of each group's translation and
rotation. The rotation matters for distant targets of radars that are close together. The sigmas of the biases come from the
scatter of the group's estimates, with 2 degrees of freedom for the prior, so that unbiased radars add less.
`accuracy_m` includes that variance in place of the 5 m if it is larger.

Seeds with `accuracy_optimistic`, before and after, of 20 each. The targets are spread over 10 km.

| radars | spread over 10 km | over 2 km |
|---|---|---|
| 2 | 8, 0 | 7, 0 |
| 3 | 8, 0 | 8, 2 |
| 5 | 7, 0 | 8, 2 |
| 10 | 5, 1 | 5, 3 |

None of 240 seeds with smaller biases or none fails, so none is `accuracy_pessimistic`.

**Test.** `few_biased_radars`.

**Cost.** A larger `accuracy_m` widens the exit margin of zones and the covariance of restored tracks. With 3 radars, a
reboot and two failovers, 150 seeds had 50 violations of `stable_ids` before and 52 after.

**Open.** The mean bias is one draw for a whole run, so a draw of 3 sigma puts a large share of the tracks beyond the limit.
That explains 5 of the 8 remaining seeds, whose shares fell from 10 to 84% to 1 to 34%. In the other 3, under 2% are beyond it, although the RMS error is below
`accuracy_m`; the one that was repeated passes over 150 s. The expected failure is `large_mean_bias::accuracy_optimistic`.
