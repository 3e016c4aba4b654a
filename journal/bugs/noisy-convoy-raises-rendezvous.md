# A convoy with noisy speeds raised a rendezvous

**Found by** the independent test of the operator's fixes, find 4.

**Symptom.** With `duration_s` 120, 5 of 10 pairs at 3.6 kn with 0.7 m/s of noise raised an alarm.

**Cause.** The [fix of the missed rendezvous](noisy-speed-restarts-rendezvous.md) distrusted a high speed, but not a low one. Each low speed moved the waypoint, so the displacement never added up.

**Fix.** The episode also keeps its first position, in fields that were unused. The alarm needs a mean speed below 3 kn since then, and an excess beyond the error of the position ends the episode.

**Test.** `a_rendezvous_needs_a_mean_speed_below_3_kn`.

**Rejected, without a run.** Holding the waypoint while the displacement is too large: 3.6 kn gains only 37 m in 120 s, which is within the error of a position.

**Still open.** A pair that rests for a part of the duration and then sails on slightly above 3 kn has a low mean.
