# A compass error of a few seconds left a healthy radar turned

**Found by** the independent test of the alignment fixes. A radar without shared targets stayed 4 km off.

**Cause.** A correction cleared the earlier tracks, and none was kept in the next 4 cycles. Nothing could show a repair in that time.

**Fix.** The correction of a sudden fault restores the frame from before it, so the states from before the fault stay as earlier tracks.

**Test.** `a_short_fault_without_shared_targets_leaves_no_correction`.

**Cost.** The test for a repair runs in the 30 cycles after such a correction.

**Still open.** After a period without tracks, a jump could be the repair of a fault that began unnoticed, so it is not corrected:
`a_sudden_fault_is_corrected_after_a_period_without_tracks`.

**A fault that changed during a restart** had its repair taken for another fault, since the tracks from before the restart were dropped after 30 cycles.
They now stay for 600, in which the test for a repair runs at each close. Repairs after 40 to 440 cycles were found. A later one is still taken for a fault. The test is
`a_correction_goes_after_the_repair_of_a_fault_that_changed_during_a_restart`.
