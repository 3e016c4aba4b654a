# A quick restore or recovery gave a cycle a second picture

**Found by** the independent operator test.

**Symptom.** All disks were erased and restored within a second. Clients got two global pictures for that cycle, in 4 of 4 such runs, and now in 0 of 5. `root recover` in the second in which the others stopped did the same in virtual time. With a backup of at most 2 cycles' age, no IDs were skipped either.

**Cause.** The assumption that no restore or recovery is as quick as a failover.

**Fix.** The replica states whether it has saved a cycle since a restore or `root recover`. Until then, its global merge starts only in the next cycle, and skips IDs.

**Rejected.** Waiting after every comparison of logs would add up to 1 s to ordinary restarts.

**Tests.** `a_total_restore_within_one_cycle_repeats_neither_a_cycle_nor_an_id` and `a_recovery_does_not_repeat_the_cycle_in_which_the_majority_stopped`.

**Cost.** The first picture is up to 1 s later.

**Limit**, from the code. Only the process that started on a backup knows of the restore. If it restarts, or a replica with an empty disk takes over before the first picture, the gap counts as an ordinary outage.
