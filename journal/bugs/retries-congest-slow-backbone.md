# Retries congested a slow backbone, and its leaders stepped down in turn

**Found by** the independent core test, as a regression of the [step-down for overdue entries](degraded-leader-link-stops-pictures.md).

**Symptom.** A backbone was configured at 10 Mbit/s, and all links delivered 40 kB/s with a delay of 50 ms. Global pictures of 1,500 tracks were up to 10.6 s apart.

**Cause.** The entries need only 9 kB/s. But the mesh took every loss on the backbone for random, and sent each retry twice. A burst overflowed the link's queue, and the copies kept it full. Entries became overdue, and each step-down added an election and repeated their transfers.

**Fix.** A retry has one copy while the link's recent round trips exceed the idle timeout by 5 ms. On real processes, none of 14 runs had a global gap of over 3 s, against 6 of 14. There were 2 step-downs in place of 19.

**Options.** Simulated seeds with a global gap of over 3 s. The slow backbone has 330 kbit/s and a queue of 8 frames. The lossy one has its full rate, 150 ms and 30% loss.

| change | slow | lossy |
|---|---|---|
| none | 20 of 30 | 1 of 30 |
| no step-down, as before the regression | 1 of 10 | |
| a successor does not step down | 8 of 10 | |
| entries are overdue 500 ms later | 7 of 10 | |
| always one copy | 0 of 10 | 7 of 30 |
| one copy of packets of 600 bytes or more | 0 of 10 | 2 of 30, with 26 step-downs in place of 5 |
| one copy, and a window that shrinks on loss | 0 of 10 | 13 of 15, at only 10% loss |
| one copy under the radio's test for congestion | 6 of 15 | 0 of 15 |
| one copy after long round trips (the fix) | 0 of 30 | 0 of 15 |

**Test.** `retries_do_not_congest_a_backbone_reduced_to_330_kbit_s`.

**Open.** At 240 kbit/s, 8 of 10 seeds still have such a gap, at most 9.2 s; before the fix all had, at most 17.3 s. Without the step-down 3 have, so that part of the regression remains. `a_backbone_reduced_to_240_kbit_s_causes_no_picture_gap` is the expected failure. A policer without a queue adds no delay, so retries through it still have two copies.

**Regression.** Jitter also passes for queueing. At 30% loss, 50 ms and up to 200 ms of jitter, the independent test of the fix counted 36 gaps of over 3 s in 1,470 s, against 13 before. At 10% loss both versions have none. The fix stays, because the old bug needed only a lower rate, and such a backbone broke the limit before too. At 20% loss with jitter, half of the failovers take over 3 s in both versions. No fix was tried for either. The expected failures have `lossy_backbone` in their names, and a constant delay, since the simulated backbone has no jitter.

**First attempts.** With the root state in each entry, the lossy backbone had a gap on 26 of 80 seeds, against 1 of 40 in 4375386. At 30% loss, an entry of several frames nearly always needs a second round trip, and often a third. A first attempt now has two copies on a link that has shown no queue for 20 s and loses over a tenth of its short frames, which a byte policer mostly passes. None of 60 fresh seeds has a gap.
