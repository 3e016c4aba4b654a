# `backup` exited 0 without cycles that the replica served

**Found by** the independent operator test.

**Symptom.** On a replica whose syncs stalled, the backup ended 40 cycles before its `newest_saved_cycle`.

**Cause.** The command took the files for the replica's knowledge. A follower serves what the majority has saved.

**Fix.** It first asks the running replica for its newest saved cycle. If the copy ends earlier, it is repeated after
5 s, since a healthy follower can lag a little. What is then absent is named, with exit code 1. Without an answer on the
admin socket, as from a stopped replica, the files decide.

**Test.** The end of `a_saved_cycle_survives_replace_recover_and_restore`.
