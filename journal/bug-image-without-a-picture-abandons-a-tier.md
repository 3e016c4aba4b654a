# The image of an unfinished recovery abandons the tier

**Status.** Open. No further fix was tried.

**Found by** a review of the known issues, where it had no test.

**Symptom.** A station starts on a disk image from before a discarded `root recover` exited 0, as its only member. It saves 5 entries alone, or restarts after a cycle. The others then count as abandoned. They keep their archives.

**Cause.** The image has [no picture of the recovery](bug-recover-returns-before-a-picture.md), so the station's return to the others falls into no downtime between two such pictures. A current recovery that crashed before its first picture leaves such a log too, and must lead (`is_current_after_5_entries`).

**Tests.** `an_image_without_a_picture`: one expected failure for each trigger, and a control with a short isolation.
