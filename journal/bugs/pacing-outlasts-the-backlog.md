# Sources waited for announcements that nobody sends

**Found by** the fault search: seeds 7700700, 7700155, 7700436 and 9100197.

**Symptom.** Hundreds of `source_unlisted`. In seed 9100197, 297 sources of restarted radars waited for 7 cycles on a channel that was 27% busy.

**Cause.** One busy second latched the level of an overload, which doubles the wait for an announcement. Only the introducers of a new target announce, so a restarted radar hears none.

**Fix.** While neither the root merge nor the radar estimates a backlog, a source leaves with its third list at the latest.

| seeds with unlisted sources, of 6 | before | after |
|---|---|---|
| the scenario of 7700155 | 4 | 1, with 2 sources for one cycle |
| the scenario of 7700700 | 2 | 0 |

**Wrong guess.** Counting 2 cycles from the start of the wait. A restarted radar withholds its first list, so that was one too late.

**Test.** `without_a_backlog_every_source_leaves_before_it_is_due`.
