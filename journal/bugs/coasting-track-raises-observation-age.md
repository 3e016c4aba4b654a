# Fresh tracks stated the observation age of an unrelated coasting track

**Found by** the independent test of the core fixes, on real processes. After a cut or a pause of 5 s, ships that were observed each second had an `observation_age_s` of 81 to 84 for 3 or 4 pictures. The checker tests only for too low a value.

**Cause.** An [earlier fix](unlisted-radar-lowers-observation-age.md) suspected unlisted data for 3 cycles after each gap or upload. The age is then bounded by the oldest observation in the lists of the track's radars, which includes their coasting tracks.

**Fix.** That suspicion is undone. The older bug is the smaller one: its age is that of a real observation in the track, whose source is listed a few cycles late.

**Tests.** `a_coasting_track_does_not_raise_the_observation_age_of_others_after_a_cut`, `a_coasting_track_does_not_raise_the_observation_age_of_an_adopted_track_once_it_is_published`. Both showed 81 s before.

**Cost.** The two tests of the earlier fix are expected failures.

**Open.** The same bound still applies to the first picture of an adopted track and, by the code, to a track that has just lost or exchanged a source. The expected failure is `a_coasting_track_does_not_raise_the_first_observation_age_of_an_adopted_track`. A second maximum in each request, without the coasting tracks, would allow both fixes. It changes a message, and was not tried for lack of time.
