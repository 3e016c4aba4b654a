# `root retention` had no effect with one full and one stalled disk

**Found by** the independent test of the membership fixes.

**Symptom.** The command exited 2, although it would have restored a majority. This was a regression of the fix in `retention-setting-is-dropped.md`.

**Cause.** A limit became pending only without a leader. A stalled follower answers heartbeats, so the leader stayed and could commit nothing.

**Fix.** A limit also becomes pending if a disk is full and no majority can save in time. Its index covers the entries that wait for a sync, so an earlier limit among them cannot supersede it.

**Test.** `a_limit_frees_a_full_disk_while_another_is_stalled`.

**Cost.** A leader logs a pending limit in a step of maintenance, which needs its disk. If that is the blocked one, the limit stays pending until the disk returns or the leader steps down after 64 entries.
