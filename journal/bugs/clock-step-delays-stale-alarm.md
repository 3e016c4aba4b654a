# A forward clock step delays a stale alarm

Found by the independent time test: a watched track had no data for 5 pictures while the replicas followed a step of 30 s, and its alarm was late or missing.

The alarm's limit grows by the cycles without a picture. That count included the cycles that the step passed over, although `age_cycles` omits them. It now starts at the merge's own `previous_cycle`, which is past those cycles. The fix costs nothing.

Test: `a_forward_clock_step_delays_no_stale_alarm`.
