# Rate budgets

## Problem

Any change of timing selects other failing seeds. The tests coped in two ways, and neither saw a rate:
50 expected failures each tried up to 120 seeds and passed whether one failed or all did, and a list
of 26 open kinds (33 for the audit scenarios) was excused in every other test, mostly without a limit.
A redesign could have made the picture ten times worse and stayed green.

## Decision

Each of 95 scenarios has a sample of 20 to 120 seeds (902 generated ones), measured at 4375386 and reduced to at most three
thresholds for each metric: zero, the median of the positive values, and the maximum. A build is
compared with that sample by Fisher's exact test, so the uncertainty of the budget itself counts.
[The simulator's page](../docs/simulator.md#rate-budgets) has the rule.

An equally good build must pass about 1,700 limits at once. So the level of significance is low,
and the seeds are spent where they matter: each scenario starts with 1 to 12 (64 generated ones), and
doubles them only while an excess is suspicious. A test of the sums over all scenarios finds a
regression that is too rare for any one of them.

## Options

| option | why not |
|---|---|
| Fail on any seed above the maximum of the sample, or on any unlisted kind | With 40 seeds, each run exceeds each maximum with a probability of 1 in 41, and a check has 400 runs. |
| A paired test against the released program in every check | It doubles the cost, and needs that program. `search --against` offers it. |
| Lower each limit to the minimum of the old and the new sample | The minimum of noisy samples falls below the true rate. A metric falls only if it is significantly lower. |
| No tolerance for age and airtime | Their variance can be near zero, so one more byte in a message would fail. |

## False failures and power

Each trial draws a new budget and a new candidate from the measured runs, with noise on the values
so that maxima do not tie. That is pessimistic: a real check reuses the seeds of the budget, and a
seed keeps its geometry when the timing changes.

| rule | equally good builds that fail, of 1,000 |
|---|---|
| p < 0.0001 | 57 |
| and the sums count each threshold's own seed | 32 |
| and p < 0.00002 (chosen) | 12 |

The first row was a wrong guess. A threshold at the maximum has a count of zero by construction, so
the sum over scenarios took every new maximum for evidence.

| a new kind is added to | detected, of 60 |
|---|---|
| 1%, 2% and 5% of all runs | 10, 39, 60 |
| 3% and 10% of the generated seeds | 44, 60 |
| 25% and 50% of a scenario that starts with 12 seeds | 53, 60 |
| 25%, 50% and 100% of one that starts with 2 | 4, 38, 60 |

So a change that aims at one expensive scenario needs `--seeds`. The model's mean cost is 21.5 CPU-minutes.

| real change | result |
|---|---|
| `IDLE_PHASE_START` from 520 to 521 ms | All 95 budgets held, in 388 runs and 16.5 CPU-minutes (first sample of about 28 seeds each, p < 0.0001). |
| `HYSTERESIS` of the association from 1.5 to 15 | `double` in `saturated_corridor` and `any_kind` in `harsh_sensors` exceeded their budgets, which they did not without it. |
| `GATE_SIGMA_COUNT` from 7 to 2.5 (31 scenarios), `RENUMBERING_COST` from 7 to 14 (74) | The budgets held. Whether either makes the picture worse was not measured. |
| The first version of `possibly` | Eight scenarios failed, on hints that named absent tracks or exceeded 2% of the tracks. |

## A test of the rates

**Problem.** c7adeaa exceeded several budgets, and passed. More seeds alone do not help: Fisher's test allows for the sampling error of the budget, so at
p < 0.00002 it cannot detect the doubling of 2 in 20, or of 11 in 72, with any number of seeds.

**Decision.** `--rates` takes the budgeted share of seeds as exact, and fails at p < 0.001. A count such as 1 of 902 is mostly noise, so each kind is expected in at least 5 seeds.
The samples of the first four scenarios below take about 115 CPU-minutes on a loaded host, so `cargo test` does not run them.

| option | why not |
|---|---|
| Measure the budgets again on more seeds | It would raise them to the rates of today's code |
| An expected failure that must fail | It would fail whenever a change of timing moves a rate across the threshold |
| One list of expected failures | A kind that exceeds its budget only in a large sample would lose the limits that it still meets |

| scenario | failing seeds | budget | expected failures, with their seeds |
|---|---|---|---|
| `air-raid` | 39 of 200 | 2 of 20 | Under `--rates`: `double` 28, `missing_target` 9 |
| `radio_roots` | 25 of 122 | 11 of 72 | Under `--rates`: `source_unlisted` 13, `not_watching` 9, the median of `track_age_p99_ms` 86 |
| `one_way_radio_cut` | 46 of 104 | 49 of 104 | `not_watching` 17. Under `--rates`: `source_unlisted` 16 |
| generated | 27 of 714 | 23 of 902 | Under `--rates`: `headless_tracks` 5, `hinted_share` 4, `stable_ids/ambiguous` 4, `id_reassigned` 3 |
| `cold_start` | 8 of 8 | 40 of 40 | `track_too_old` 8, against 20 of 40. Only its frequency is exempt |

`cold_start` passed only while nothing made it run more than its first two seeds. None of these causes is fixed.
A kind that is left out no longer counts in `any_kind`, whose limit stays, so the remaining kinds have that much slack.

These passed `--rates --seeds 100`: `brief_restarts`, `briefly_cut_only_head`, `crowd_beside_partition`, `cut_off_after_reboot`, `cut_off_during_track_break`, `few_biased_radars`,
`jammed_only_head`, `lone_radar`, `radar_outages`, `resigned_only_head`, `silent_transponders`, `subsecond_clock_error`, `known_issues/turn_beside_slow_scans`, `turn_during_link_outage` and `unsaved_ends`.
That detects a doubling only of a share of about a sixth or more. The other 80 budgets ran on at most 24 seeds, for lack of cores.
