# `root backup` accepted the directory of another tier

**Found by** the independent test of the operator's tools at c7adeaa, find 6.

**Symptom.** A station that held only a later epoch was backed up into it, and the other tier's restore then had a foreign newest epoch.

**Cause.** Only directories of the same epoch were compared. For the same reason, an epoch that only the backup held was never verified.

**Fix.** Before any write, some log of the station and some log of the backup must share a term or a later epoch, or be compatible logs of the first epoch. Every epoch of the backup is verified.

**Test.** `a_backup_refuses_another_tier_without_a_common_epoch_and_accepts_its_own`.
