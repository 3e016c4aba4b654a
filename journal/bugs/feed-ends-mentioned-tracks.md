# A feed ended tracks that its sensor still mentioned

**Found by** the independent connector test.

**Symptoms.** A GNSS outage of 25 s on a TTM radar ended all its tracks as `lost`, and they returned under new IDs,
without their marks. A restart of the node did the same to each CAT062 track that was coasting.

**Cause.** Only an accepted update counted as a mention, and only an observation could start a track.

**Fix.** A rejected update keeps its track coasting. A coasting record starts a coasting track. If it has no age,
it gets the largest that CAT062 can state, 63.75 s.

**Wrong at first.** The smallest age of a coasting track was assumed. The independent time test found that a restart
then took `observation_age_s` from 25 to 6, and `accuracy_m` from 1,240 to 137. They now go to 67 and 6,383, against
29 and 1,699 without a restart. The test is `a_restart_does_not_refresh_a_coasting_track_without_an_age`.

**Undone.** That age [merged targets](restart-ends-or-misdates-unobserved-track.md), which is worse, so the smallest is assumed again.

**Tests.** `targets_that_are_rejected_for_a_missing_own_position_coast`,
`a_track_whose_records_are_rejected_for_their_time_coasts_until_it_restarts`,
`a_track_that_coasts_when_it_is_first_heard_is_listed_as_coasting`.
