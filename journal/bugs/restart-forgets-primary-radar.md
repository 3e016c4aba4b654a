# A restart of a radar node freezes a track that has only primary plots

**Found by** a lead from the review of the fix for [saturated SSR ages](saturated-secondary-age-freezes-track.md), and reproduced on real processes.

**Symptom.** A fresh track whose transponder has fallen silent stays stale after a restart of its node.

**Cause.** Only the process knows that the tracker has a primary radar. A tracker without PSR ages shows that only when some track misses a primary plot.

**Attempt.** The radar stored the SAC/SIC of those trackers in `cycle_offset`, and the track was fresh again 2 cycles after the restart.
A boot stored only what it had seen itself, so that a replacement would not inherit a primary radar for ever.

**Reverted.** It failed in both directions, on real processes:

- The independent test of the fix found that a second restart froze the track again.
- A replacement with the same SAC/SIC and no primary radar inherited one for a whole boot. Its predictions had
  `age_cycles` 0, against 19 to 26 without the attempt.

Storing the list for good would fix the first and make the second permanent. A prediction that looks fresh is worse than a live track that looks stale.
No release wrote the additional lines.

**Open.** After a restart, the records of the two trackers are equal. The operator would have to state which it is, and there is no such setting.
The expected failure is `a_track_with_primary_plots_stays_fresh_across_a_restart`.
