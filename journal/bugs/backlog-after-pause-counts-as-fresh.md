# Input from a pause counted as fresh

**Found by** the independent connector test (TCP) and the independent client test (UDP).

**Symptom.** After a pause, 100 aircraft had 200 tracks, half of them 3 km off.

**Cause.** Only one poll was discarded. It read at most 4,096 datagrams, and nothing that waited in a TCP
server's buffers.

**Fix.** A UDP socket is emptied. A TCP input connects again, and discards 300 ms more for a server with one
queue for all connections. A fixed time alone would not cover a slow link.

**Test.** `lines_that_a_server_has_queued_during_a_pause_are_discarded`,
`all_datagrams_from_a_pause_are_discarded`.

**Cost and limits.** A pause loses 300 ms more of TCP input. The UDP test shows the bug only where
`net.core.rmem_max` admits 5,000 datagrams.
