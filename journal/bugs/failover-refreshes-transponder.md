# A new leader showed a stale AIS track as fresh

**Found by** the independent connector test.

**Symptom.** Without a new fix, `age_cycles` fell from 8 to 0, and `silent` became `unverified`.

**Cause.** A picture does not hold the reporting interval. The new leader assumed at least 30 s, and took the
coasting age for the interval.

**Fix.** For a stale track the two ages give the interval. Otherwise the shortest standard one that fits is
taken, so an error makes a track staler and never fresher. The receiver's first report corrects it.

**Test.** `a_new_root_merge_neither_ends_nor_refreshes_the_track_of_an_unreachable_receiver` compares each
picture with a run without the failover.

**Remains.** The ages of a radar track are the radars', so a failover restarts the timeout of its transponder if
no receiver holds a fix.

**Wrong at first.** A radar track's transponder got the shortest interval too, so a moored ship was `silent`
after 66 s. The independent test of the fix found that. It then got the longest for its speed
(`a_moored_ship_is_not_silent_after_a_restart_of_the_root_and_its_receiver`).

**Wrong again.** With that, a slow ship that had switched its AIS off stayed `confirmed` for 18 minutes. It is
30 s again, as in the previous release. No guess suits both ships: the interval and the deadline have to be
saved with the picture (`a_new_root_merge_keeps_the_timeout_of_a_transponder` is open).

**Fix.** The control state holds each transponder's interval and the cycle of its last fix. The guess remains only
for a picture of the previous release. Fixes under 30 s apart would change their record all the time, so their
cycle is saved only once the next is overdue. A failover can therefore postpone `silent` by up to 18 s for class A,
if no receiver holds the fix. A keyframe has 5 to 10 bytes more for each transponder (calculated).
The tests are that one and `failovers_do_not_postpone_the_silence_of_a_transponder_on_a_radar_track`.

**The remaining delay.** The cycle is now saved for every fix, unless fixes are at most 3 s apart, as those of ADS-B are
(`a_failover_before_a_fix_is_overdue_does_not_postpone_silence`). The record of a class A ship then changes with each fix.
Assuming the oldest possible fix would cost nothing, but would make `silent` up to 18 s early.

**Open: an upgrade** makes moored ships stale and `silent`, as the independent test of the operator's tools found: a picture of
aedcfb8 has no interval, and the shortest is assumed. Assuming 180 s for a ship at up to 2 kn was tried and undone. It kept a slow
ship fresh for minutes after it fell silent, and a false fresh is worse than a false stale. The expected failure is
`a_moored_ship_in_a_picture_without_control_state_stays_fresh_until_its_next_fix`.
