# A waiting `root replace` kept restarted members from voting

**Found by** the independent operator test.

**Symptom.** While the command waited for a station that did not run, a restarted member stayed `recovering`, and the next failure stopped saving.

**Cause.** The leader planned only for the requested members, and proposed nothing until all had caught up.

**Fix.** Until then it plans for the present members.

**Test.** `a_replacement_that_waits_for_its_station_lets_a_restarted_member_vote`.

**Cost.** None.
