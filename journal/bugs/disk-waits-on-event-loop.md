# A slow disk could stop a radar from relaying, or a node from stopping

**Found by** the review of crash and hang risks at c7adeaa, by reading.

**Symptom.** Settings from shore were read and synced on the event loop, and an exit waited for the disk without a timeout.

**Cause.** Both assumed that a small write is fast.

**Fix.** A step of `SettingsKeeper` runs on a worker, which starts only when there is work. An exit waits for 10 s.

**Test.** `a_stalled_task_does_not_block_the_exit`, and the existing tests of settings. None runs them on a stalled disk.
