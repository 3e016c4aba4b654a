# `export` exited 0 with most of its rows missing

**Found by** the independent client test.

**Symptom.** With its first root cut off, `export` wrote 5 of 19 saved cycles. After a failover to a radar's
URL it wrote 800 of 8,400 rows.

**Cause.** Twice, "this node does not have it" was taken for "it was never saved". `/v1/timeline` answered
from the local archive without asking the majority, and `export` cropped its range to that. And the client
read a radar's 404 as a gap.

**Fix.** `/v1/timeline` is confirmed like the newest picture, or is 503. That alone would have stopped replay
and export during an outage of the majority, so `local=true` gives a replica's own list. The console uses it,
and `export` does if it reaches `--to`. The client believes a 404 only from a node whose status is a replica's.

**Test.** `neither_a_radar_nor_a_replica_without_a_majority_passes_for_the_whole_history`.

**Cost.** A round trip to the leader for each timeline, and a status request for each 404. Without a
majority, `export` needs `--to`.

**Wrong at first.** A 404 for the status was passed on as the picture's, so a URL with a wrong path still made
gaps. The independent test of the fix found that (`a_404_of_a_server_that_is_no_node_is_no_gap`).
