# CI passed while promises broke

**Found by** the independent review of the tests.

**Symptom.** CI was green, while 46 of 1,000 random fault scenarios broke a promise, and so did every seed of `field`, `harbour-restarts` and `overload`.

**Cause.** No test ran such scenarios. Tests with faults asserted one promise, one kind, or none. One regression file had no test.
Cases had been loosened or deleted when the model changed. The feeder's step accepted exit code 1, which an exception and an empty picture gave too.

**Fix.** No node logic and no rule of the checker changed.

- `crates/sim/tests/known_issues/` has one expected failure for each kind, on scenarios that take seconds.
- The tests of partitions judge every promise, and those of clocks all but two kinds. The regression, clustering, annotation and edit tests forbid every kind outside `OPEN_KINDS`.
- The feeder's limits apply to a replay on simulated nodes. `ids_moved` (2) and `outlier_share` (0.0175) are expected failures.
- The old cases are back. Eight of them are expected failures.

**Options.**

| option | result |
|---|---|
| One failing seed for each kind | Search seed 500625 lost its false coverage through unrelated fixes. Each test therefore tries seeds until its kind shows |
| The shipped scenarios | `convoy-rendezvous` overloaded a head on 1 of 8 seeds. Two departing groups do so on 4 of 12 |
| Every promise in each regression test | All 28 held. But one such run in 22 fails after any change of timing, so about 3 changes in 4 would fail CI |
| `overload` on 0.3 Mbit/s | It failed before its surge. At 0.8 Mbit/s it fails only from then on |
| A part of the corridor of `field`, unchanged | It held on 6 of 6 seeds. With more clutter and a `detection_share` of 0.7, it fails on 12 of 12 |

**Wrong guess.** The restored crowd test seemed to show an effect of the radars' offsets. It mixes 63 of 2,000 tracks with them, and 54 without.
The deleted test had no noise, and its mechanism is gone.

**Test.** With a lost disk added to its scenario, an expected failure fails. `every_scenario_file_has_a_test` and `test_empty_pictures_fail_the_liveness_limits`.

**Still open.** The tests on real processes judge only `saved_cycles`. They depend on the wall clock. Longer runs in `up.rs` were
undone, because an independent review found that they loosened a fault test.
Of the scenarios with 600 radars, only the first 20 cycles of `storm` and `shared-channel` run in CI: each takes 57 s of CPU and 1.1 GB.

**The scenarios.** `crates/sim/tests/scenarios.rs` judges 15 audit and 6 shipped scenarios. Only open kinds may occur, each in at most 30 cycles and 40% of the run,
and a promise's cases are at most 2% of its checks. The worst of about 10 seeds of each small scenario were 16 cycles (`air-raid`) and about 1% (`harbour-restarts`).
A network on 20 kbit/s exceeds the limits. [The review of the checker](checker-excuses-and-misreadings.md) has its own file.

**Cost.** About 200 s of CPU for the expected failures, 37 s for the replay, and 25 s for the check of interfaces.
