# A restart of a radar node froze a track that had only primary plots

**Found by** a lead from the review of the fix for [saturated SSR ages](bug-saturated-secondary-age-freezes-track.md), and reproduced on real processes.

**Symptom.** A fresh track whose transponder had fallen silent stayed stale after a restart of its node.

**Cause.** Only the process knew that the tracker has a primary radar. A tracker shows that only when some track misses a primary plot.

**Fix.** The radar stores those trackers with its cycle. The track is now fresh again 2 cycles after the restart.

**Test.** `a_track_with_primary_plots_stays_fresh_across_a_restart`.

**Cost.** The file `cycle_offset` has a further line for each such tracker. Files without them are read.

**Limit.** A boot stores only what it has seen itself, so a second restart before any PSR flag forgets it. Otherwise a
replacement without a primary radar would show its predictions as fresh for ever.
