# The root tier's test required a majority of later members

**Found by** seed 771 of `the_tier_keeps_one_history_under_random_operations`.

**Symptom.** "1800000041 is not synced".

**Cause.** The check was wrong. A station saved that cycle as the only member, after `root recover`. The tier grew to three. 48 s later the station, restored from an older backup, led a recovery and announced the cycle again while it applied its log. The check compared the one recorded sync with a majority of three.

**Fix.** A repeated announcement of the same picture passes if an earlier one passed. The first announcement is checked as before. Recorded syncs are never removed, so the result differs only after members were added.

**Wrong guess.** That clients could get the old picture. The node publishes none that is older than `MAX_PICTURE_DELAY`, and a read of the newest picture waits for ReadIndex.

**Test.** That seed, which now runs by default.

**A related lead.** With syncs of 30% of a cycle in place of 20 ms, seeds 17 and 255 of 600 read an archive that lacks a saved cycle while `history_complete` is set. In both, that cycle is later than the newest readable one. For such a cycle, `read_range_up_to` waits up to 1 s and then answers 503, not 404.
