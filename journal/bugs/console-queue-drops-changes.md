# A reload dropped the queued changes of a tab

**Found by** the independent review of the fixes.

**Symptom.** An officer stopped watching 8 tracks and reloaded 3 s later. Two or three of the changes were never saved, and no notice said so.

**Cause.** The [fix for crashed tabs](crashed-tab-change-lands-late.md) queued all changes of marks in memory, so that a tab would not cancel its own. Each takes a cycle.

**Fix.** A tab does not cancel the nonces that it awaits. A change waits only for those of the same zone or mark. A track that is not in the live picture, and whose mark has not ended otherwise, may have merged, so its changes are ordered with those of all marks. While a change has no result, `beforeunload` asks for confirmation.

**Tests.** "a pending change delays no change of another mark, and a reload needs confirmation". "a change does not overtake a pending one of the same track" and "… of a merged track" replace a test that required the queue for unrelated tracks.

**Limit.** A crash of the tab drops a change that still waits, and leaves no notice.
