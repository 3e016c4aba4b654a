# A track ended as lost while the row of its restart was late

**Found by** the independent test of the fusion fixes, find 6.

**Symptom.** On a full radio, a ship that one radar held got a new ID after a track break, and the old one ended as `lost`.

**Cause.** The root waits until the source log has passed the 3 cycles in which a track may restart. The log travels in requests, and the restart's row in
reports, which are paced, and lost more often. So the root knew of the end and of a birth, but not where that birth was.

**Fix.** From the request that passes the window on, a radar adds the row of each unlabelled birth near the ended track, up to 24 in a request. With more, the
root waits, [for up to 8 cycles](clutter-postpones-ends.md). An ended track also stays for one more picture when its likely successor has just arrived. The options are in [late-rows.md](../late-rows.md#restarts-whose-rows-are-late).

**Tests.** `tracks_that_restart_behind_a_full_radio_keep_their_ids`, `a_restart_whose_rows_arrive_only_in_requests_keeps_its_id`, and those in `radar/restarts.rs`.

**Cost.** Requests have two new fields, which c7adeaa skips. A row that the root takes from a request counts as headless.

**Remains.** A restart that ends again before any row of it has arrived.
