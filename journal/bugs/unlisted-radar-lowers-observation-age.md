# A radar that had not uploaded its labels lowered the observation age

**Found by** the fault search: `wrong_observation_age` in seeds 200, 271 and 810064.

**Cause.** A head fuses all sources of a label, and its row names none of them. After a change of scope, a row can hold a radar that the root merge has not bound yet. The root allowed for that only until the first picture of the track, and lost even that when the sources moved to another track.

**Attempt.** A fused row counted as holding unlisted data for 3 cycles after its track was adopted, got a source from an upload, or resumed after a gap. That [gave fresh tracks an age of 80 s](coasting-track-raises-observation-age.md), and is undone.

**What remains of it.** The mark moves with the sources. So it does when a source without an input of its own takes the data of its old track along.

Naming the newest source in each row would be exact, but adds bytes to every row, and was not tried.

**Open.** The expected failures are `a_radar_that_has_not_uploaded_its_labels_does_not_lower_the_observation_age`, `a_source_that_a_partition_has_added_does_not_lower_the_observation_age_before_its_upload`. The move has only seed 271.

**Wrong guess.** The attempt was thought to make `observation_age_s` only about a scan too high.

Seed 810253 looks like a misreading by the checker: a radar that is not established has given a number to the same target again, and the checker takes the earlier local track. The checker is unchanged.
