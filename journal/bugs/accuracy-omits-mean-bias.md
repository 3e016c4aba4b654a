# `accuracy_m` omits the mean bias of a few radars

**Found by** the independent test of the core fixes. With 5 radars whose biases are 0.5° and 20 m, 5.8% and 14.2% of the fresh tracks of two runs on real processes were over 3 `accuracy_m` off. Without biases every promise held. Earlier releases have it too.

**Cause, by the code.** The solver states the variance of a bias as if all other radars were exact. The mean bias of n overlapping radars, 20 m / √n on each axis, is unobservable and stays in every track. The picture adds only a constant 5 m.

**Attempt.** The root merge grouped the radars that tracks link, and computed the variance of each group's translation and
rotation. The rotation matters for distant targets of radars that are close together. The sigmas of the biases came from the
scatter of the group's estimates, with 2 degrees of freedom for the prior, so that unbiased radars added less.
`accuracy_m` included that variance in place of the 5 m if it was larger.

Seeds with `accuracy_optimistic`, before and after, of 20 each. The targets are spread over 10 km.

| radars | spread over 10 km | over 2 km |
|---|---|---|
| 2 | 8, 0 | 7, 0 |
| 3 | 8, 0 | 8, 2 |
| 5 | 7, 0 | 8, 2 |
| 10 | 5, 1 | 5, 3 |

None of 240 seeds with smaller biases or none failed. The mean bias is one draw for a whole run, and a large draw
explained 5 of the 8 remaining seeds.

**Reverted.** The simulated targets were near. The independent test of the fix used real processes, with two radars 500 m
apart and targets at up to 25 km, and found five regressions:

| case | without the attempt | with it |
|---|---|---|
| Aligned radars, with an RMS error of 16 m | `accuracy_m` 25 | 81, with 56% of the tracks within a fifth of it |
| One radar moves 60 km away, with an RMS error of 22 m | `accuracy_m` 26 | 353, since it kept the centre of its old group |
| A ship leaves a zone by 300 m and enters again | 2 alarms | 1 alarm |
| A moored ship's radar track moves 330 m off its AIS fix | `disagrees` | `confirmed` |
| During a restart of the root, 10 boats end and 10 others appear 550 m off | no ID moves | all 10 move |

A lost alarm and moved IDs are worse than an optimistic `accuracy_m`.

**Fix.** The common part is added to the finished picture, and its two parameters for each radar are saved in the root state. Zones and a restored root merge
subtract it, and the comparison with an AIS fix precedes it. The rotation is taken about each radar, so no centre stays behind. The prior is
0.1° and 10 m, with one degree of freedom, so aligned radars add little; 0.25° made `aligned_adjacent_radars` pessimistic. `few_biased_radars` fails on 3 of 120 seeds, against 47.

**Open.** Shared tracks cannot tell aligned radars from radars with the same bias.
