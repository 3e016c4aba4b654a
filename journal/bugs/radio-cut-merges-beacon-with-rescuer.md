# A radio cut merged a beacon with its rescuer

**Found by** the independent test of fusion, on real processes.

**Symptom.** After a radar's radio cut of 3 to 5 s, a distress beacon and the rescuer beside it merged for good, as did a helicopter
and the vessel below it: 96 of 96 sites.

**Cause.** A track was excluded only if its `fresh_since` preceded the last tested fix. A gap in its data resets that cycle, so the vessel counted as a new track.

**Fix.** If the track and the emitter coexisted for over 5 cycles before the gap, the track counts from `known_since`.
Using that cycle always was rejected: an emitter that is first heard during the gap has never been tested against its own track.

On real processes, 0 of 60 sites merged, with cuts of 3 to 20 s. In virtual time, 2,880 runs of one target started its beacon, its ADS-B or its radar track
around cuts of 4 s, 20 s or a flapping link. None ended with a double, with or without the fix.

**Cost.** A gap no longer ends [an exclusion by a radar error](radar-error-excludes-a-track-for-good.md) either.

**Tests.** `a_radio_cut_does_not_merge_a_distress_beacon_with_its_rescuer`, `a_radio_cut_does_not_merge_a_hovering_helicopter_with_a_vessel`,
and as a control `a_distress_beacon_that_starts_around_a_radio_cut_joins_its_vessel`.
