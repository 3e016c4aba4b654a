# `accuracy_m` omits the mean bias of a few radars

**Found by** the independent test of the core fixes. With 5 radars whose biases are 0.5° and 20 m, 5.8% and 14.2% of the fresh tracks of two runs on real processes were over 3 `accuracy_m` off. Without biases every promise held. Earlier releases have it too.

**Cause, by the code.** The solver states the variance of a bias as if all other radars were exact. The mean bias of n overlapping radars, 20 m / √n on each axis, is unobservable and stays in every track. The picture adds only a constant 5 m.

**Open.** No fix was tried, for lack of time. Adding the variance of that mean needs the number of radars that shared targets link, and a check of `accuracy_pessimistic` in unbiased networks. The expected failure is `few_biased_radars::accuracy_optimistic`.
