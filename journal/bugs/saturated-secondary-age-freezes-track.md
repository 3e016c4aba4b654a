# A saturated SSR age froze a live track

**Found by** the independent test of the fixes of inputs and the console.

**Symptom.** A primary-only target whose I062/290 had only a saturated SSR age was never refreshed.

**Cause.** [Saturated ages](saturated-age-refreshes-track.md) meant coasting, although an age that is not stated can be small.

**Fix.** Without a PSR age, saturated ages count only for a track that has stated a smaller one. Keeping that state for
each sender would freeze the primary-only targets in mixed traffic.

**Test.** `a_saturated_secondary_age_coasts_only_a_track_that_has_had_a_smaller_one`.

**Primary plots after a transponder falls silent** left the track stale. I062/080 can say so: the SSR flag is set, and
neither CST nor PSR is. That age is then ignored, also before it saturates
(`an_overdue_secondary_age_does_not_date_a_track_with_primary_plots`).

That alone showed the predictions of a tracker without a primary radar as fresh, as the independent test of the fix found. The sender
must now have shown one, by a PSR flag or age.

**Open.** Without those flags, the records equal the predictions of a tracker that never sets CST
(`a_track_that_is_not_coasted_stays_fresh_after_its_secondary_age_saturates`).
