# The image of an unfinished recovery abandons the tier

**Status.** Fixed if the station still had its vote when it ran `root recover` alone. Otherwise open.

**Found by** a review of the known issues, where it had no test.

**Symptom.** A station starts on a disk image from before a discarded `root recover` exited 0, as its only member. It saves 5 entries alone, or restarts after a cycle. The others then count as abandoned. They keep their archives.

**Cause.** The image has [no picture of the recovery](recover-returns-before-a-picture.md), so the station's return to the others falls into no downtime between two such pictures.

**Fix.** The log of a voter has every cycle that its station has held. So the last picture before its recovery starts a downtime too, and both sides stop for an operator. The first version applied this to every member of the recovery. That is wrong for a second member, which can have lost later cycles with its disk (`a_second_member_lost_before_the_recovery`).

**Cost.** If retention has deleted the station's admission, the others report their oldest cycle in its place. If that falls between the station's last cycle before the recovery and its first after it, a restart of the station stops a current recovery.

**Open.** Without a vote, the station can have been rolled back before the recovery. A current recovery that crashed before its first picture then leaves the same log, and must lead (`is_current_after_5_entries`).

**Tests.** `an_image_without_a_picture`. The expected failure is `without_a_picture_or_vote`.
