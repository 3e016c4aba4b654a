# A link outage on a TCP input gave false fresh tracks

**Found by** the independent client test.

**Symptom.** After 6 s without packets from a BaseStation receiver, 60 aircraft had up to 120 tracks. After 5 s
on the TTM input of a turning ship, 5 targets had 20 fresh tracks.

**Cause.** A line is dated by its arrival, and TCP retransmits what the link has dropped. Only a pause of the node
discarded the backlog.

**Fix.** A gap in the lines proves nothing, since a radar sends one scan every few seconds. The kernel now probes a connection
that is idle for 1 s, and closes it if one probe stays unanswered for 1 s. The next connection starts at once, and its first
300 ms are discarded. A connection that is silent for 15 s is also replaced at once; the delay of 1 s lost the lines of a quiet receiver.

**Rejected.** Two probes let an outage of 2 s pass, which Linux retransmits after 3 s. The time fields of the lines
come from an unknown clock, and AIS and many TTM senders have none.

**Cost.** Two small packets for each idle second. One lost probe costs a connection and about 1 s of input.
An outage of under 1 s can pass, with the delay of its retransmission: 1.4 s from a Linux server, by calculation.

**Tests.** `lines_from_a_link_outage_are_discarded`, `a_quiet_server_loses_no_line`.

A link that answers probes but is [too slow for the lines](slow-link-queues-positions.md) is a separate bug.
