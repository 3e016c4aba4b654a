# A restart at the end of `root replace` waited for the replaced station

**Found by** the second independent test of the root tier after c7adeaa, find 5. It was a regression of [an earlier fix](joint-membership-undone-after-saving.md).

**Symptom.** All roots restarted while the end of the joint membership had no commit mark. Members 1, 2 and 4 waited for the dead station 3.

**Cause.** A recovery waited for both lists of each joint membership in the log's tail.

**Fix.** It waits for the incoming voters. While the joint membership is the newest, the outgoing ones are the members, and are awaited as such.

**Test.** `a_restart_at_the_end_of_a_replacement_does_not_wait_for_the_old_station`.
