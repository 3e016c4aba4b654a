# A rescuer that is acquired between two bursts merges with the beacon (open)

**Found by** the independent test of fusion, on real processes.

**Symptom.** A radar first tracks a rescuer 300 to 450 m from a distress beacon, between two bursts. When it had arrived, the two merged at 9 and 10 of 12 sites in two runs.
A vessel whose track jumped 450 m onto the beacon for three scans also merged with it, at 4 of 4 sites. At the two that were examined, that lasted 13 s,
the beacon kept its ID, and the vessel got a new one. The jump probably starts a new track; that was not traced.

**Cause.** The history of an emitter records only its fixes, so it excludes only a track that existed at the last one.
A newer track is excluded while it is distant, and nothing remembers that distance.

**No fix was tried.** Excluding every track that was once distant from the prediction of an old fix could double a vessel that carries the beacon
and has turned since, or whose new track starts with an error. [Such an exclusion never ends](radar-error-excludes-a-track-for-good.md).

**Test.** The expected failure `a_rescuer_that_is_acquired_between_two_bursts_does_not_merge_with_the_beacon`.

**The jump.** `jumps_onto_a_distress_beacon` is its expected failure, with jumps of 450 to 900 m that change the track's number. A jump of 450 m under the same number did not merge.
