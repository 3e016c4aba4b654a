# A saturated age made a track fresh

**Found by** the independent client test.

**Symptom.** `observation_age_s` fell from 59 to 0.

**Cause.** I062/290 with only saturated ages counted as absent.

**Fix.** Such a record coasts a known track, and starts a new one with an age of 63.75 s.

**Test.** `a_saturated_age_does_not_refresh_a_track`.

**Cost and limits.** A tracker that always saturates every sensor age gets stale tracks.

**Wrong at first.** This rule was too broad, and was narrowed:
[saturated-secondary-age-freezes-track.md](saturated-secondary-age-freezes-track.md).
