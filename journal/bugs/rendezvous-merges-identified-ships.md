# Two ships with transponders merged while alongside

**Found by** the independent test of clients and connectors. A pilot boat left with the mark of the ship.

**Cause.** Their echoes were one, and each of two radars continued a different track. The association of radar sources did not know of transponders,
so it took the two tracks for duplicates.

**Fix.** A whole track does not join another if different ships confirm the two. Single sources still move, since a wrong one must be able to.
One vessel with two transponders has two tracks, as it had before.

**Test.** `two_ships_with_transponders_do_not_merge_while_each_radar_holds_only_one`.

**Incomplete at first.** The independent test of fusion killed the leader, and the ships merged in 6 of 6 runs. A new leader associated the radar tracks
before it had recorded any confirmation. After a cycle without an association, it now records them first (`a_new_leader_keeps_two_ships_alongside_apart`).
