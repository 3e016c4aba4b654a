# Lost frames delayed a cycle by over 2 s

**Found by** the test of a slow minority, when longer statuses changed its random losses.

**Symptom.** On a radio that loses 5% of the messages, with one follower left that can sync, over 3 s pass between two saved cycles.

**Cause.** Each repetition of an entry doubled its timeout. That protects the link from long entries, but also applied to those of one frame.

**Fix.** Entries under 1,200 bytes are repeated without backoff. Of 600 seeds of 30 s each, 65 had such a gap before, and 29 after. The remaining ones were not traced.

**Tests.** `a_full_or_slow_minority_does_not_keep_a_restarted_replica_from_saving`.

**Cost.** At most one more frame for each unacknowledged entry and timeout.
