# After a pause, a radar counted as watching without its tracks

**Found by** the fault search: 4 of its seeds 700000 to 700599.

**Symptoms.** The first picture after a long pause showed radars as watching with up to a fifth of their tracks unlisted.
Tracks of sources that had ended in the pause stated observation ages up to 20 s too low.

**Cause.** A request was taken to describe the list of its cycle. After a pause the first list waits for a table of heads,
so the request has the track count and the ages of the list before the pause, and already `feed_ok`.

**Wrong guess.** Reused numbers are left out of one list. Counting them is right, and is kept, but removed no failure.

**Fix.** Such a request says that the radar is starting, and its ages include the time since the list. The root merge takes
no source as alive in a cycle before the current sequence of requests. Two related ages are corrected too: that of a
source which began after the last request, and that of a track which a coasting source resumes.

| `long_pause.toml`, seeds 30 to 77 | before | after |
|---|---|---|
| `false_coverage` | 9 | 0 |
| `wrong_observation_age` | 12 | 1, by 0.02 s |
| all promises hold | 16 | 28 |

**Tests.** `a_request_that_precedes_the_first_list_after_a_pause_proves_no_coverage`,
`a_source_that_the_last_request_lacked_bounds_the_observation_age_by_its_own`,
`a_track_that_a_coasting_source_resumes_has_the_observation_age_of_that_source`.
