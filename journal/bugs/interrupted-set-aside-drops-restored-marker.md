# A power loss separated a restored log from its marker

**Found by** seed 490 of `the_tier_keeps_one_history_under_random_operations`.

**Symptom.** A replica was restored from a backup of an abandoned history, and lost power while it quarantined that archive. After the restart, all three members reported a disputed history, and saved nothing without `root recover`.

**Cause.** `move_archive_aside` moved `restored-<index>` first and the log last. Between the two renames, the log looked like the replica's own. The fork rules let a majority outvote a restored backup, but not such a log.

**Fix.** The marker first moves into `log/`, where a start also finds it. One rename then moves both. That adds no sync, and existing archives open as before.

**Rejected.** Moving the marker last would leave it beside an empty archive after a power loss. A later log that ended at the same index would count as restored.

**Tests.** That seed, and `an_interrupted_set_aside_keeps_the_restored_marker_with_the_log`. Both fail without the fix.
