# A radar without shared targets kept a sudden fault, and had a repair corrected

**Found by** a review of the jump test, and then by tests.

| symptom | cause | fix |
|---|---|---|
| A fault that restarted the sources stayed | Only continuing sources jump | New tracks are registered against those that have just ended |
| The recovery of a frozen position was corrected by 1.5 km | Corroboration lasted for good | It ends at a restart, an outage, a lack of tracks, or a position that stops at once |
| The repair of 3° was corrected by −3° | The solver had forgotten the estimate that the radar applied, and a command of no correction never reached the radar | The estimate is kept, and a small correction is acknowledged before it is removed |

**Tests.** `a_sudden_fault_without_shared_targets_is_corrected_also_if_its_sources_restart`,
`the_recovery_of_a_frozen_position_gives_no_correction`, `the_repair_of_an_error_that_the_bias_solver_has_forgotten_leaves_no_correction`.

**Still open.** A compass that drifts slowly while no target is shared, and is then reset, looks like a sudden fault. A limit on the
time alone would leave real faults uncorrected. The correction has an alarm, and goes with two shared targets. The expected
failure is `the_reset_of_a_slowly_drifted_compass_gives_no_correction`.
