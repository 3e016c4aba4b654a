# A step of the backbone's delay stopped the global picture

**Found by** the independent backbone test.

**Symptom.** When the delay rose to 220 ms one way, there was no global picture for 6.8 to 15.6 s, in 5 of 5 runs. The same delay from the start did no harm.

**Cause.** The mesh took every long round trip for a queue. Its estimate rose by 1/512 for each sample, and the window shrank to two frames for each round trip meanwhile.

**Fix.** On the backbone, the estimate jumps when all echoes of half a second, at least five, exceed twice the estimate by 50 ms and agree within an eighth. It falls as quickly as before. The radio is unchanged.

**Failed.** The first version took the lowest echo of half a second, whether steady or not. It mistook a queue for a longer path: on a backbone reduced to 2 Mbit/s with a queue of 300 ms and a background transfer, 30 of 40 entries arrived in place of 36. With the steadiness condition, 28 combinations of 1 to 10 Mbit/s, load and queues of 60 to 3,000 ms gave the same counts and longest gaps as without the fix.

**Test.** `entries_cross_a_backbone_after_a_delay_step`, whose longest gap was 8.7 s.

**Open.** On real processes the gap is now 2.1 to 2.4 s in 9 of 10 runs. One had 4.9 s, with partial pictures and no change of leader. It kept no logs.

The simulator, which runs both the mesh and the replicas, shows a gap of over 3 s in 14 of 60 seeds, at most 5.1 s. In the one traced seed the step outlasted the leader's lease, because the tick still followed the old round trip. Two terms began within 130 ms, less than one round trip, and had no leader. The first leader won the third, 3.5 s after the step. So there were partial pictures and no visible change of leader, as in the real run. Neither a backbone timeout of 950 ms nor disabling the step-down for overdue entries changed the count. `a_delay_step_to_220_ms_causes_no_picture_gap` is the expected failure, and `a_constant_delay_of_220_ms_causes_no_picture_gap` its control.

**Limits.** There is one estimate for all backbone peers, so one near peer keeps it low. Jitter of more than an eighth of the round trip also leaves only the slow rise.
