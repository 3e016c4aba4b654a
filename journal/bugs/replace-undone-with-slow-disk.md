# `root replace` never ended while a remaining member had a slow disk

**Found by** the independent test of the membership fixes.

**Symptom.** The command exited 2 after hundreds of recoveries. This was a regression of the fix in `stalled-disk-blocks-restarted-replica.md`.

**Cause.** The test for commits that need a slow disk counted only the members, which in a joint membership are the outgoing voters. The incoming half seemed blocked, so the leader started a recovery, which undid the change.

**Fix.** A voter that is no member counts too, unless its disk is stalled.

**Test.** `a_slow_disk_of_a_remaining_member_does_not_undo_a_replacement`.

**Cost.** None.
