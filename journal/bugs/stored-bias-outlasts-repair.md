# A partition applied a stored bias to a repaired radar

**Found by** the independent test of the last six fixes after c7adeaa, find 1. It was a regression of [an earlier fix](partition-loses-known-errors.md).

**Symptom.** A radar that had been 2° off was repaired, and started out of contact. Its tracks lay 724 m off with `accuracy_m` 68.

**Cause.** A radar stores a bias from half of the gross limits, but a restart raised the suspicion of a repair only from the full limits.

The root tier had the same mistake since before c7adeaa: it gave a new boot its old estimate with a sigma of 0.15°, and the next solution, from the statistics of the old boot, narrowed that again.

**Fix.** A bias of over two prior sigmas is a fault that may have been repaired. A new boot gets it with a sigma of half its size, and the solver starts that radar afresh.
In the test, 23 to 36% of the tracks lay beyond 3 `accuracy_m` for three cycles, and 30 ships had 39 tracks. Now none does, and there are 30.

**Wrong at first.** The first fix suspected a gross error at each restart in a partition. That raised an alarm without evidence, kept duplicates for minutes after healing, and could not serve the root tier,
where ordinary restarts would have left alarms. It is removed. Widening the sigma alone changed nothing in the test, since the solver's own estimate replaced it at once.

**A regression of this fix.** The independent test of it restarted an unrepaired radar with a bias of 1.5°, and 45 to 50 of the 100 ships that only it held got new IDs. The resumption took the wide sigma
for independent noise. It now removes that [common error](lone-radar-restart-renumbers-ships.md) as it does the prior's, and none changes. The test is `a_radar_with_a_learned_heading_fault_keeps_the_ids_that_only_it_holds`.

**Cost.** Such a radar has a wider `accuracy_m` after a restart: for 4 cycles in the test, and for as long as it shares no target.

**Tests.** `a_partition_suspects_the_stored_bias_of_a_restarted_radar`, `a_radar_whose_moderate_bias_is_repaired_during_a_restart_has_a_valid_accuracy`.
