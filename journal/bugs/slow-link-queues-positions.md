# Positions that queue on a slow link pass as fresh

**Found by** the test of the fix for [link outages](tcp-backlog-of-a-link-outage.md): 60 aircraft at 64 kbit/s had fresh tracks 2.8 km off.

**Cause.** A line is dated by its arrival, and the server's queue grows without limit.

**Attempt.** The logged time of a BaseStation line shows how much the delay has grown. If that exceeded 1.5 s for 1 s, the node
discarded the queue by connecting again. With a server that sent its queue at half speed, the error of an aircraft at
200 m/s fell from 2,742 m after 28 s to at most 418 m.

**Reverted.** The independent test of the fix found that one long burst looks like a growing queue. A server wrote 100 aircraft
every 6 s, and a link of 64 kbit/s took 3.5 s for them. The node cut every burst at the same line, so 24 aircraft never appeared.
Without the attempt all 100 appear, at most 350 m off.

A new connection also empties neither a queue that the server shares among its connections, nor one on the path of a UDP input.
Both still gave fresh tracks 5.1 km off. AIS and lines without a time were not covered.

**Rejected.** Dating lines by their logged time needs the offset of the receiver's clock, and one wrong offset would hide all aircraft
for good.

**Open.** The expected failure is `a_line_that_queued_on_a_slow_link_is_not_fresh`. Not tried: dating each line earlier by the
growth of its delay, and discarding none. That must tell a queue from a step or drift of either clock.
`a_long_burst_on_a_slow_link_loses_no_line` fails with the attempt.
