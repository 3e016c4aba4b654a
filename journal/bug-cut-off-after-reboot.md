# Radars that are cut off just after a restart lose their IDs (open)

**Found by** the fault search, as seed 276. It fails alike at 2aaffcb.

**Symptom.** Radars restarted 0.6 s before a partition of 20 s. After it, the targets that only they held had new IDs.

**Cause.** The first request of the new boot ends the sources of the old one. The partition begins before the first report, so no
source resumes the tracks, and they end as `lost` within 8 cycles.

**No fix was tried.** Keeping such tracks until the radar returns would break the limit for ghosts. A scenario in which all of three
radars restart and are cut off did not show the failure.

**Test.** `cut_off_after_reboot::id_changed`, an expected failure. Its scenario fails on 23 of 24 seeds.
