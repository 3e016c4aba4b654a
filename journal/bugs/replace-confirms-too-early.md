# `root replace` confirmed a change that was not committed

**Found by** the independent operator test.

**Symptom.** It exited 0 for a station whose disk took no checkpoint, and the tier stopped. Run on the new station, it exited 0 without any change.

**Cause.** The leader took a receipt of entries in memory for having caught up. The command tested the local list of members, which shows a joint membership, or on an empty station the configuration.

**Fix.** A new member must have synced the log. The leader's status carries its settings, and a command is complete only by a status that is newer than the command: the joint membership has ended, and the new member votes and can write.

**Test.** `a_station_that_cannot_write_does_not_become_a_member`, `a_replacement_is_complete_on_any_station_only_once_the_new_one_votes`.

**Cost.** About 15 bytes in each status of the leader. A station whose disk always lags by over one entry cannot become a member.
