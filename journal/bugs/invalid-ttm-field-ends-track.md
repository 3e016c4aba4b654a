# A TTM target without a speed and course got a new ID

**Found by** the independent client test.

**Symptom.** For 20 s a radar sent status T with an empty speed and course. The track ended as `lost`.

**Cause.** Only a sentence that was parsed and then failed its conversion counted as a mention of its track.

**First attempt, undone.** A sentence with valid framing, a number and status T made its track coast. The independent test of the tools
then reused numbers without status L, for targets that had no speed for 60 s. The IDs passed to those at 400, 700, 1,000 and 1,500 m, against none before.

**Second attempt.** After three scans, the track was continued only at its prediction, as after a pause. That ended the source in a unit test, but on real processes
the IDs still passed at 400 and 700 m, probably because the root resumes a long stale track from a new source nearby.

**Open.** An ID on another target is worse than a new ID, and a missing speed suggests a new target. Not tried: coasting only while the stated position fits.

**Status Q** for 20 s also gives a new ID, and that is unchanged. Q starts an acquisition, so the number may name another
target. The gate is 100 m plus 5 sigma, and a neighbour within it would inherit the ID and the mark.

**Tests.** `a_tracked_target_with_an_invalid_field_coasts_under_its_number` is an expected failure.
`a_number_reused_during_invalid_sentences_names_a_new_source` guards against the first attempt.
