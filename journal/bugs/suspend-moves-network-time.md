# One suspended radar moved the time of the whole network

**Found by** the independent record check. A radar stopped for 2.3 s while `CLOCK_MONOTONIC` stood still. Pictures were saved up to 10 s ahead, and the cycle offset rose for good. The independent promise check had seen `time` lag for 4 s after a stop of the whole host.

**Cause.** The resumed radar stepped its network time forward. Its neighbours added that step to bounds on its clock from before the suspend, took it to be ahead, and followed. So did the radar, again.

**Fix.** Nodes use `CLOCK_BOOTTIME`, which makes a system suspend an ordinary pause. A paused virtual machine can stop that clock too, so the mesh no longer relies on it:

- A forward step of a peer lowers the lower bound on its clock by as much, and no node steps over 100 ms past a lower bound.
- A frame that is earlier than the bounds allow proves a suspension of the local clock. The node catches up, discards its samples of the replicas' clocks, and ages the data of its feed.
- A step of the wall clock could make a deferred frame look that early. Its arrival is now dated by the later of two readings.

Advancing the local clock itself was rejected: a peer that had already lowered its bounds would take that jump for a suspension of its own. The ageing of the feed was missing at first, which the fault search showed as `wrong_observation_age`.

**Test.** `a_suspend_moves_no_time`, with the new `suspend` fault; `the_clock_of_a_node_counts_a_suspend`; `a_list_ages_in_a_suspension_of_the_monotonic_clock`.

**Open.** If no clock of any node counts a pause, the nodes see exactly what they see when all wall clocks step forward, and such a step must have no effect for 4 s. `a_suspend_of_every_node_moves_no_time` is the expected failure. A cut-off node likewise stays behind until it hears one that ran on, and gives its time to neighbours that restart.

**Cost.** None measured.
