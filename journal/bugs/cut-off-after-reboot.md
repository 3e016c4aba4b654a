# Radars that were cut off just after a restart lost their IDs (mostly fixed)

**Found by** the fault search, as seed 276. It fails alike at 2aaffcb.

**Symptom.** Radars restarted 0.6 s before a partition of 20 s. After it, the targets that only they held had new IDs.

**Cause.** The first request of the new boot ends the sources of the old one. The partition began before the first report, so no
source resumed the tracks, and they ended as `lost` within 8 cycles.

**Fix.** A track that a reboot has ended stays, stale, until its radar has been heard in 3 successive cycles, or until it expires.

| `id_changed` and ambiguous cases of `stable_ids`, 24 seeds | before | after |
|---|---|---|
| `cut_off_after_reboot` | 159, 43 | 1, 0 |
| with 150 ships, 50 aircraft and a cut of 60 s | 80, 627 | 1, none over the allowance |

**Cost.** A target that has vanished stands as a stale track until that radar returns, as after any other cut.

**A wrong guess.** Keeping such tracks was thought to break the limit for ghosts. That limit counts from when the radar is established, and neither scenario has a ghost.

**Still open.** In seed 6, a second radar had held the target before the reboot, and the track still ends. That was not traced further.
A new leader does not know that a reboot ended a track, and so ends it as before.

**Tests.** `a_radar_that_is_cut_off_after_the_first_request_of_a_boot_keeps_its_ids`. `cut_off_after_reboot::id_changed` remains an expected failure.
