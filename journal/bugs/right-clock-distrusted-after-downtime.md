# A right clock was distrusted after 10 minutes of downtime

**Found by** the independent test of the clock fixes. It showed in four ways, each with right clocks:

- A replica that restarted in a long partition repeated 900 cycles.
- So did a radar whose disk had been full.
- After a night, a radar that had been off for 8 hours was shown as heard 12 s ago.
- A client that had current cycles refused a radar that started out of contact after a night.

**Cause.** [An earlier fix](lone-clock-blocks-clients.md) took a clock over 10 minutes past the stored cycle for one that is ahead, and counted on from that cycle. The stored cycle is only a lower bound.

**Fix.** That part is undone. A node counts on only if its clock is unset or behind. The same limit had chosen between the stored cycle offset and 0, so a radar now stores only a confirmed offset.

A larger limit was rejected: a node alone sees the same in an error and in a downtime of equal length.

**Test.** `a_lone_radar_with_a_right_clock_has_the_cycles_of_the_network_after_any_downtime`; `radars_with_different_downtimes_share_the_true_cycles`.

**Cost.** A node that starts alone with its clock ahead again blocks its new clients for as long as the error.
