# Two tiers led after `root recover` on an empty disk

**Found by** the independent test of the operator's tools.

**Symptom.** The recovered station and the replicas that it had left out both kept saving after they met. After a restart, the station quarantined its archive.

**Cause.** Logs without a common term counted as those of different tiers, to which the rules for `root recover` do not apply.

**Fix.** A log whose first entry is of a forced term is a fork at index 0, and the same rules apply.

**Tests.** `a_recovery_of_an_empty_disk_abandons_the_omitted_replicas`, `an_operator_decides_on_a_recovery_of_an_empty_disk_that_can_be_discarded`.

**Cost.** If a tier began with `root recover` and not with `root init`, its archive looks like such a fork to every tier [with other members](foreign-recovered-archive-stops-a-tier.md). If the left-out side has ever run `root recover`, [both sides stop](earlier-recovery-displaces-a-later-one.md).
