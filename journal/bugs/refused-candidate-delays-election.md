# A candidate that could not win cost a second election timeout

**Found by** the seeded simulation (seed 500398, a gap between pictures).

**Symptom.** The leader was cut off for 0.7 s, and the gap exceeded 3 s.

**Cause.** An entry reached three followers between the pre-vote and the vote of the fourth. Its term deposed the leader and restarted every election timer, and its log was too short to win.

**Fix.** A follower that refuses a vote, without having voted or knowing a leader, ends its lease. The pre-vote and the stagger by ID still keep two candidates apart.

**Test.** `a_candidate_that_cannot_win_costs_no_second_election_timeout`: on a backbone the longest time without a leader falls from 136 ms to under 70 ms.

**Cost.** None measured.
