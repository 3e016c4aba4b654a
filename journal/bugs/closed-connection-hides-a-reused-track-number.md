# A closed connection hid a reused track number

**Found by** the independent test of the feed fixes.

**Symptom.** A TTM server closed its connection, and status L fell into the 1 s before the next one. Two scans
later the number named a boat 420 m away, which got the ID.

**Cause.** The track table learned of lost input only after a link outage or a pause. A closed, reset or refused
connection loses lines too.

**Fix.** A track that misses a scan (1.5 scans without a message) across a disconnection continues only at its prediction.
The strict gate after every close was rejected: a server that closes after each scan loses no line, and its
manoeuvring targets would get new sources.

**Tests.** `a_closed_connection_hides_no_reuse_of_a_number`, and
`a_server_that_closes_after_each_scan_keeps_a_manoeuvring_source`, which passes without the fix too.
The first draft of that test used a jump outside the usual gate.

**Cost.** A target that misses a scan across a disconnection, and is then over 100 m and 5 sigma from its prediction,
gets a new source.

**Open.** A number that ends unread and is reused by the next scan meets only the usual gate. The received lines
equal those of a manoeuvre: `a_number_reused_within_one_scan_of_a_close_names_a_new_source`.
