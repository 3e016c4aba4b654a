# A partition applied a stored bias to a repaired radar

**Found by** the independent test of the last six fixes after c7adeaa, find 1. It was a regression of [an earlier fix](partition-loses-known-errors.md).

**Symptom.** A radar that had been 2° off was repaired, and started out of contact. Its tracks lay 724 m off with `accuracy_m` 68.

**Cause.** A radar stores a bias from half of the gross limits, but a restart raised the suspicion of a repair only from the full limits.

**Fix.** A restart suspects any bias that the partition has adopted.

**Cost.** A radar with such a bias that restarts in a partition has an alarm and a wider `accuracy_m` there, until others agree with it.

**Test.** `a_partition_suspects_the_stored_bias_of_a_restarted_radar`.

**Open.** The root tier gives a new boot its old estimate too, as in c7adeaa. The same suspicion was rejected there, by reading: at long range no shared track could refute an offset of 100 m, so ordinary restarts would leave alarms. The expected failure is `a_radar_whose_moderate_bias_is_repaired_during_a_restart_has_a_valid_accuracy`.
