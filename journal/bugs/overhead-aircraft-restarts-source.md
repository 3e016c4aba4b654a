# An aircraft above a CAT062 or TTM radar became a new source

**Found by** a review of `independent-promise-check.md`.

**Symptom.** The slant plot changed sides, and the feed listed both.

**Cause.** Only the native feed tested for an overhead pass.

**Fix.** The track table applies the same test to successive scans.

**Test.** `a_slant_plot_that_changes_sides_above_the_radar_keeps_its_number`.

**Cost and limits.** A number that passes without an end to another aircraft without altitude, at the same
range within 15 km, continues its source.
