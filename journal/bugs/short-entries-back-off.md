# Lost frames delayed a cycle by over 2 s

**Found by** the test of a slow minority, when longer statuses changed its random losses.

**Symptom.** On a radio that loses 5% of the messages, with one follower left that can sync, over 3 s pass between two saved cycles.

**Cause.** Each repetition of an entry doubled its timeout. That protects the link from long entries, but also applied to those of one frame.

**Fix.** Entries under 1,200 bytes are repeated without backoff. Of 600 seeds of 30 s each, 65 had such a gap before, and 29 after. The remaining ones were not traced.

**Tests.** `a_full_or_slow_minority_does_not_keep_a_restarted_replica_from_saving`.

**Cost.** At most one more frame for each unacknowledged entry and timeout.

## The remaining gaps

**Cause.** None of 64 such gaps in 40,000 cycles of a bare majority had an election. The leader suppressed Raft's probes until an entry's timeout, about 0.6 s, so each loss cost that and two round trips. The suppression assumes that an entry takes longer than a probe, which is false for one frame.

**Fix.** On a radio, entries under 1,200 bytes suppress no probe. Gaps of over 3 s fell from 64 to 0, and those of 2 to 3 s from 1,508 to 24.

**Test.** `a_bare_majority_on_a_lossy_radio_leaves_no_gap_of_over_three_seconds`.

**Cost.** Three replicas send 4% more bytes with 10 tracks, 5% more with 150, and the same with 1,000.

**Open: failover.** 127 of 200 failovers on that radio still leave over 3 s (132 before). In the median, the lease ends 1.1 s after the last saved cycle, the term rises at 1.5 s and the leader is ready at 2.1 s, too late for the second cycle. That is the lease and three round trips of 0.24 s. Only a shorter lease would help, at the price of false elections; it was not tried.

**Open: 10,000 tracks.** `a_slow_radio_replicates_10000_tracks_in_each_cycle` saves 2 of 30 cycles mostly because of its driver, which derives each picture from the newest saved one. Behind an uncommitted picture, the delta then has 345 kB in place of 51 kB. A node continues from the newest proposed picture. With that base, 12 seeds saved 26 to 30 cycles (2 to 23 before), and 4 of them stayed below the limit of 28, so the test is unchanged. Successive entries also overtake each other when the relay tree changes, and are sent again. Keeping the tree while entries are under way gave 23 to 29 cycles, and was dropped.
