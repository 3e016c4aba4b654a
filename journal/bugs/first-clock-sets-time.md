# The first clock to start set the time of the others

**Found by** the independent storage test (one replica an hour ahead, whose radars' clients then got nothing) and the independent record check (one replica 20 s behind).

**Cause.** A node without a confirmed time followed its partition root, whatever its own clock showed. Replicas whose clocks disagreed confirmed the earliest, and asked no radar.

**Fix.** Such a node changes its time only for one that more clocks show, and joins no partition with other cycles. Replicas settle for one of their disagreeing clocks only when the global picture needs a time, and prefer the one that most radars show.

Breaking a tie toward the earlier clock was rejected, because one slow clock would again set the time. Refusing the whole link was rejected, because replicas without a backbone need its routes to meet.

**Test.** `a_replica_that_starts_first_imposes_its_clock_on_no_radar`; `the_first_node_imposes_no_time_and_joins_a_majority`; `replicas_whose_clocks_disagree_do_not_take_one_that_is_behind`.

**Cost.** Nodes that all start without the replicas, with clocks over 2 s apart and no majority among them, serve separate partial pictures. Two equally wrong clocks outvote one right one there.

**The first test had no clock error.** A fault selects among running nodes, and its error began after the kill. It now begins before. With a clock an hour behind every promise holds, and `time` is true once the radars run. One that is 7 s behind looks like a shorter downtime, and the checker finds false coverage in two partial pictures: `a_lone_replica_whose_clock_is_seconds_behind_shows_true_coverage`. With one ahead, the lone replica's clients refuse its partial pictures until two radars outvote it: `a_lone_replica_whose_clock_is_ahead_serves_its_clients` is the expected failure.
