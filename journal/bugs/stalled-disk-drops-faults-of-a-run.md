# A stalled disk made `up` drop a fault

**Found by** repeated runs of `tests/up.rs` while all syncs blocked for 3 s in every 13 s: 3 of 24 logged one of two faults.

**Cause.** The launcher synced `schedule.json` in its loop. If that took until after the end of the next fault, that fault
was neither applied nor logged.

**Fix.** Only a run with `--start-time` can resume after a power loss, so only such a run syncs the file. It can still miss
a fault in this way. With the same stalls, 0 of 69 runs fail.

**Test.** `only_the_schedule_of_a_resumable_run_is_synced`.
