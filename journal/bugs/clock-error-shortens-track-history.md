# A corrected clock error emptied the default history of a track

**Found by** the independent test of the core.

**Symptom.** After clocks were two days ahead for 8 s, `/v1/tracks/ID` lacked the points of 20 s ago, and a range of 20 s was refused as longer than a day.

**Cause.** The default hour and the limit of a day were differences of cycle numbers, which jump with a clock.

**Fix.** Both skip the gaps that the timeline lists. The whole timeline is not used for that, because it is unavailable during any refill.

**Tests.** `the_cycles_that_a_clock_step_skips_do_not_count_towards_a_track_history` and `the_timeline_shows_every_gap_and_change_of_the_cycle_offset`.

**Cost.** The segments with a gap are read twice. After an outage the default range reaches further back than an hour.
