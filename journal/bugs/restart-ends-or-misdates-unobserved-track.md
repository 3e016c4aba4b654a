# A restart of a radar node ended or misdated the tracks that had no observation

**Found by** the independent test of the connectors.

**Symptom.** After a restart, a track that coasted without a stated age was 64 s old, whatever it had been. It could merge
with a boat 1.2 km away, and the sighting of its `stale` alarm was 12 km off. Under NOGO, in a GNSS outage or with FPLT,
the tracks ended as `lost` and returned under new IDs.

**Cause.** A new boot could only list a track, with a time, or leave it out, which ended it. It has no time for such a track.
Two guesses of the age had failed: the smallest made tracks fresh, and the largest gave the merges.

**Tried and undone.** The node listed no such track, and named its number in each request. The root kept the old boot's track of that
number until the first observation resumed it. On real processes the IDs and ages then stayed in all four cases, also across a failover.
The independent test of that fix found four regressions:

- If the tracker had given the number to another prediction, the first target was duplicated. A number does not name one target across a restart.
- A track ended if a second radar held it at the restart, or if its source had a spare number.
- A partition omitted the track.
- A coasting track that no root knew was missing, while its radar was shown as watching.

**Now.** A coasting track without an age again gets the smallest coasting age, which merges no targets
(`a_restart_does_not_date_a_coasting_track_without_an_age_a_minute_back`). A pause no longer ends a track whose next record
is a prediction (`a_pause_ends_no_track_that_coasts_without_an_age`).

**Open.** The restart lowers the age (`a_restart_does_not_refresh`), and ends the tracks that have no usable record
(`a_restart_keeps_a_track`). Not tried: listing the prediction with a flag in the report that says that its age is unknown, so that
the root associates it by position and keeps its own data. A TTM in a GNSS outage has no position, so that would not cover it.
