# A root on a slow link took each loss of its leader for a partition

**Found by** the independent test of the access fixes after c7adeaa.

**Symptom.** With 8 kB/s for 1,000 tracks, a revoked user got 160 of 160 reads, 26 of them while the leader reached that root.

**Cause.** A root without a leader admitted the users that it had last saved, whatever it had heard a moment before.

**Fix.** The replica notes when a saving peer is over 3 cycles ahead. Until it has that cycle, or for 60 s, it admits nobody. A delay after every loss of the leader was rejected, since it would lock the users out at the start of each clean cut.

**Tests.** `a_root_that_alternates_between_its_leader_and_a_partition_admits_no_user`, `a_follower_is_lagging_for_a_minute_after_it_was_behind_and_not_after_a_clean_cut`.

**Cost.** A root that is cut off while it catches up refuses its users for 60 s.
