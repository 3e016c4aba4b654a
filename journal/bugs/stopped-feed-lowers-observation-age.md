# A track of a stopped feed claimed a recent observation

**Found by** the independent record check, which saw low ages after a feed had stopped. Its runs were not repeated: the two causes below come from reading the code.

**Causes.** A track whose data is of a source that it no longer lists shows a bound on the age of the listed ones.

- An end in a request was bounded by the oldest observation of that same request, whose list lacks the source. After a feed of 29 s silence resumed, the bound was that of the new list.
- A picture does not save the bounds, so a new leader guessed them from the fresh tracks.

**Fix.** An end is bounded by the request before it. A report that stands in for a request moves no bound. A restored track keeps the age of its picture as a floor until it has newer data.

**Tests.** `a_source_that_a_resumed_feed_lacks_keeps_the_age_of_its_last_observation`, `a_failover_keeps_the_observation_age_of_a_stopped_feed`. Both passed without the fix at first, because the test's radar still sent direct reports.

**Cost.** After a long cut, an ended source is dated to the last request before the cut.

**Open.** If the radar is never heard by the new leader, and its track was fresh in the saved picture, nothing holds the time at which its feed stopped. A new table in the saved picture made the test pass, but [was left out](failover-lowers-age-of-ended-track.md). The expected failure is `a_new_leader_that_never_hears_a_radar`.
