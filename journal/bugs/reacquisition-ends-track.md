# A reacquisition ended a track

**Found by** the independent test of the sensor fixes.

**Symptom.** A TTM or TLL target with status Q for over three scans got a new ID.

**Cause.** Q was ignored, since it can be a new target under an old number.

**Fix.** Its position decides: Q holds the track, as stale, while the noise explains its distance from the prediction.

**Test.** `a_track_outlasts_a_reacquisition_of_its_target`, `a_tll_target_outlasts_a_reacquisition_only_at_its_position`.

**Cost.** None.
