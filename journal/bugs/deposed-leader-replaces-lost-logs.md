# A deposed leader replaced the lost logs of a majority

**Found by** the independent test of the fork rules.

**Symptom.** The leader was paused, and the other two replicas saved on. Both restarted with unreadable logs, or on empty directories. The leader resumed and sent them its log. The tier went on without `root recover`, and 6 saved cycles were 404 even after the disks were back.

**Cause.** A blank replica has lost its term with its log, so it took entries from any leader. With the first one it counted as intact in the comparison of logs, and its unreadable log no longer continued its archive.

**Fix.** A blank replica first sends the leader a ReadIndex request, and passes none of its messages to Raft until the answer. The answer proves that a majority of the voters was in that term after the replica's start. Nothing is stored before it, so a restart needs no marker on the disk, and no format changes. An incarnation that has promised a recovery is exempt: the logs were compared or an operator decided, and its leader cannot commit without it.

**Tests.** `stale_leaders.rs` of the root tier's tests, with 3 and 5 members, and a blank majority or minority. Without the fix, 27 and 24 of their 30 seeds fail.

**Cost.** A blank replica joins two round trips later.

**Rejected.** The leader's `majority_age` rests on status echoes, which ignore terms, and on a clock that a suspension can stop.

**Failed.** The first version dropped the leader's first append, which was repeated only after its timeout. That delayed `root replace` out of the window of a test. The message is now kept until the answer.

**Not covered.** A replica counts as intact from the first entry of a confirmed leader, not from the last. If that leader loses its disk too in the middle of the transfer, the replica is like one with an old disk, which no comparison recognizes. Of three members, that is two lost disks before `history_complete`, which exceeds the fault budget. Of five, the comparison needs all members, and so includes an intact holder of each saved entry.
