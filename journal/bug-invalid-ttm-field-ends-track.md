# A TTM target without a speed and course got a new ID

**Found by** the independent client test.

**Symptom.** For 20 s a radar sent status T with an empty speed and course. The track ended as `lost`.

**Cause.** Only a sentence that was parsed and then failed its conversion counted as a mention of its track.

**Fix.** A sentence with valid framing, a number and status T makes its track coast, whatever its other fields hold.

**Cost.** As after any rejected update, a number that is reused within three scans, without status L and within the gate,
continues the earlier track.

**Status Q** for 20 s also gives a new ID, and that is unchanged. Q starts an acquisition, so the number may name another
target. The gate is 100 m plus 5 sigma, and a neighbour within it would inherit the ID and the mark.

**Tests.** `a_tracked_target_with_an_invalid_field_coasts_under_its_number`, and for the limits
`an_acquisition_or_an_invalid_sentence_of_another_target_does_not_coast_a_track`.
