# Sources without data, or without the altitude, stayed responsible

**Found by** the independent tests of c7adeaa: three rows of the known issues.

**Symptom.** On a busy channel, a track was stale in most pictures although two radars observed its target. The altitude of a fresh aircraft changed only every fifth cycle. A track
that was merged by hand lay on one of its parts.

**Cause.** The choice of the responsible sources assumed that any source of a track can replace any other, and ranked them by the geometry of their radars alone.

**Fix.** A source that its log states as coasting ranks last. Sources that have been responsible for 3 cycles without an altitude, after the track had one, rank behind the untried
ones. A fused row names no source, so the root finds those with an altitude by elimination. All sources of a corrected track are responsible.

**Rejected.** Replacing the responsible sources without a record: the two best pairs then alternate, and a third is never tried.

**Tests.** `coasting_sources_lose_the_reporting_responsibility`, `the_only_sources_with_an_altitude_get_the_reporting_responsibility`, `a_merged_track_stays_between_its_parts_on_an_overloaded_channel`.

**Cost.** An aircraft whose last altitude source ends has each further source as a responsible one for up to 4 cycles, once.
