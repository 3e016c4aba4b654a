# The speed of a manual position outranked a measured speed

**Found by** the independent test of clients and connectors.

**Symptom.** A ship made 10 m/s, as its OSD stated, and its receiver changed to mode M with speed 0. After 38 s
a buoy was 367 m off, and fresh.

**Cause.** Only the position of the manual fix was ignored. Its speed of 0 outranked that of OSD, so the ship
counted as stopped, and the next manual position was accepted.

**Fix.** The whole fix is ignored. Any measured speed over 1 m/s counts as motion, whatever its rank, which covers
a ship that departs with a manual position. The speed of the last sentence alone must not decide: a failed log
that states 0 would then outweigh a receiver.

**Test.** `the_speed_of_a_manual_position_does_not_outrank_a_measured_speed`.

**Cost.** A vessel that is moored in a current of over 1 m/s, with a manual position and a water log, has
`no_own_position` unless OSD states the set and the drift. Its sentences equal those of a vessel under way, whose tracks
would be wrong and fresh (`a_manual_position_in_a_current_needs_the_set_and_the_drift`).

**Incomplete at first.** The GGA of a second receiver, which has no speed, cleared the motion again by the manual speed of 0. The
independent test of the fix found that (`a_fix_without_a_speed_does_not_restore_a_manual_position`).
