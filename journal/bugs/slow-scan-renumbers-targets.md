# A pause or a restart of a slow-scan radar renumbered its targets

**Found by** the independent client test, with a scan of 10 s. A pause of 33 s changed 36 of 40 IDs, and a restart 16.

**Cause.** The node took its own absence for the silence of the sensor, and offered a table that fills over one scan as a complete list.

**Fix.** A pause of up to 10 minutes postpones the timeouts; the tracks keep their true age. After a start, the node says nothing until most of a scan has passed.

Keeping ended tracks longer at the root was rejected, because no track may stand 8 cycles after its known end.

**Test.** `a_pause_of_the_node_ends_no_track_and_hides_no_reuse_of_a_number`; `the_first_list_waits_for_most_of_a_slow_scan`.

**Cost.** A CAT062 or TTM radar first reports one scan less 2 s after its start. A track that ended during a pause stays stale for up to three more scans.
