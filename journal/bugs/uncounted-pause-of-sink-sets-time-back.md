# A pause of the sink that no clock counted set the time back

**Found by** the independent time test. After a pause of 0.8 s of a partition's root, or of the leader with one replica down, aircraft were 170 m off on every node. Two pauses of 5 s of a single replica set `time` back by 10 s.

**Cause.** Since [the fix for gaining clocks](gaining-clock-moves-network-time.md), only the wall clock or the next hop could confirm a suspension. A sink has no next hop, and its wall clock had stopped too.

**Fix.** A suspension shows as a jump of every neighbour's clock, with no gap in contact by the local clock. A peer that gains needs a gap or a slew, and does not count. The node skips what half of its neighbours show, and at least two if it has two. It greets them at the first jump, and for 1 s takes no later cycles from a peer that jumped.

**Test.** `uncounted_pauses_of_the_sink_move_no_time` fails without the fix. `radars_whose_clocks_gain_move_no_replica` guards the opposite case.

**Cost.** One greeting for each neighbour after such a pause. If the monotonic clocks of half of the neighbours, or of the only one, jump forward while in contact, the node sees the same as in a suspension, and follows.

**Not covered.** A suspend of the sink of which both clocks count more than half looks like a gain of its peers.
