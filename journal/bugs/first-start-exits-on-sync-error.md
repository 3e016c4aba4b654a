# A root on an empty disk exited on a sync error

**Found by** a review of the code, and reproduced on real processes.

**Symptom.** All roots restarted, one on an empty disk whose syncs failed. It exited after 5 s. The other two waited for it to compare logs, and saved nothing.

**Cause.** Opening an archive created and synced its directory, in order to lock it. That was the only write that a start needed.

**Fix.** After `EIO` or `ENOSPC` the missing directory reads as an empty archive, and the first write creates and locks it. That write fails if another process has created an archive there since. Other errors, such as a wrong path or permission, still end the start.

The independent test of this fix found that the data directory, which the node creates for its admin socket, was never synced. The first write now syncs all ancestors.

**Rejected.** Keeping the directory whose sync failed: it could vanish with acknowledged entries.

**Tests.** `crates/archive/tests/initialization.rs`.

**Cost.** None.
