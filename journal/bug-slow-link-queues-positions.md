# Positions that queued on a slow link passed as fresh

**Found by** the test of the fix for [link outages](bug-tcp-backlog-of-a-link-outage.md): 60 aircraft at 64 kbit/s had fresh tracks 2.8 km off.

**Cause.** A line is dated by its arrival, and the server's queue grew without limit.

**Fix.** The logged time of a BaseStation line shows how much the delay has grown. If that exceeds 1.5 s for 1 s, the node
discards the queue by connecting again. On real processes, with a server that sent its queue at half speed, an aircraft at
200 m/s was 2,742 m off after 28 s before, and is at most 418 m off now.

**Rejected.** Dating lines by that time needs the offset of the receiver's clock, and one wrong offset would hide all aircraft
for good. A wrong detection costs only a connection.

**Tests.** `a_line_that_queued_on_a_slow_link_is_not_fresh`, `a_connection_whose_lines_fall_behind_their_time_stamps_is_replaced`,
`irregular_time_stamps_without_a_queue_cost_at_most_one_line`.

**Cost.** Each 1.5 s that the node's clock gains on the receiver's costs a connection and 300 ms of lines. A slowed replay has the same effect.

**Open.** AIS, lines without a time, and lines whose times are out of order still pass
(`a_line_without_a_time_that_queued_on_a_slow_link_is_not_fresh`). So does a delay that a connection has from its start.
