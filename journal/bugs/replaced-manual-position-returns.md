# A manual position and its speed outlived a departure

**Found by** the independent test of clients and connectors.

**Symptom.** GGA showed that a ship had left its manual position. In a later GNSS outage that position was used again,
600 m off. The manual speed 0 of VTG stayed in use throughout, so a buoy with a relative vector moved.

**Cause.** The contradiction applied only while a measurement was current, and only to sentences with a position.

**Attempt.** Once a measured position had replaced a manual one, all manual fixes were ignored until the entry changed or a measurement agreed.

**Reverted.** The independent test of the fix found that this defeats the purpose of a manual position. An operator switched a receiver that was
100 m or 2 km off to the true position, and 40 of 40 pictures had `no_own_position`. Two wrong fixes within a manual period did the same.
The first case is now the test `a_manual_position_replaces_wrong_fixes_that_have_stopped`.

**Rejected.** Requiring that the manual position was in use, and then contradicted for 5 s, would pass both cases. A wrong receiver
that is switched off later would still disable a right manual position for good.

**Fix of the speed.** A manual speed is ignored while measured positions contradict the manual position, and move at over 2 m/s.
Relative targets are then rejected with `no_own_motion`, as without any speed. The contradiction alone would also reject those of a moored
vessel with a distant antenna. The test is `the_speed_of_a_replaced_manual_position_converts_no_relative_vector`. Its vessel had at first stopped again,
so that the manual speed was right. That case is now in the control, `a_manual_speed_converts_relative_vectors_at_rest_at_any_measured_position`.

**Open.** The position still returns in an outage (`a_replaced_manual_position_returns_only_after_an_operator_changes_it`).
