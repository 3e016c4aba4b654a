# A restart left slow replicas without a picture for 6.6 s

**Found by** the independent test of the membership fixes.

**Symptom.** With syncs of 1.3 s on the leader and 2.5 s on a follower, a restart of that follower left the other roots without a picture of any scope.

**Cause.** Each of the two entries that exchange a voter took a sync of its own. The picture behind it waited for two, and was then too old to serve, while the global scope was still offered.

**Wrong guess.** The restarted disk seemed to count as fast before it was measured, and so to cause a recovery. A test showed that the leader never changed.

**Fix.** While pictures are being saved and each commit needs a slow disk, the leader appends a change of voters together with the next picture, in one write and one message.

**Test.** `a_change_of_voters_adds_no_sync_between_the_pictures_of_a_slow_majority`.

**Cost.** On such disks each of the two entries waits up to 2 s for a picture.
