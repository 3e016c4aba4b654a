# Cycles that were saved after a failed sync were lost

**Found by** the independent storage test, with a fault library and on ext4.

**Symptom.** A disk fails for 2 s and drops its unsynced pages. Saving resumes. After the next restart, every cycle since the failure is gone, up to the end of the segment.

**Cause.** The writer counted its unsynced commit mark into the length of the log and resumed there. `write_tail` extended the shorter file with zeros, and the parser stopped at them.

The same trust in unsynced state was in four more places:

- A restart synced the log that it found. After a failed sync the pages count as clean, so that sync wrote nothing.
- A rotation whose directory sync failed removed the new file, without a sync. If the file survived, a restart took it for the log, and lost the entries appended to the old one.
- A seal whose directory sync failed kept the old path in the catalog.
- A directory whose parent could not be synced counted as durable on the next attempt.

**Fix.** The writer keeps the log segment in memory. At the start and after any error but a full disk, it writes a new file and renames it over the log. `write_tail` refuses to extend a file. Of several log files, a restart takes the one that was written last, by term, commit index and last position.

The parser steps over zeroed commit marks, which recovers the entries behind a hole of the released version. It does so only if the hole cannot have held an entry that replaced an earlier one. If the released version has already restarted on such a log, it has used those indexes again, and the entries stay in the `.damaged` file.

**Rejected.** Resuming from the last synced length cures the reported case, but not a restart, which cannot know that length. Skipping any hole could commit an entry that was replaced.

**Tests.** `crates/archive/tests/files/failed_syncs.rs`, and `no_saved_cycle_is_lost_under_failed_syncs`, which failed on 16 of its 40 seeds before. The in-memory disk now fails syncs, renames and removals, and discards the change, persists it or keeps it only in its cache.

**Cost.** One segment of memory. A start writes one segment with two syncs in place of one, and a replica needs that much free space before it acknowledges anything.
