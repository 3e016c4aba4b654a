# A passing target took the ID of another sender's coasting track

**Found by** the independent test of the input fixes. It was a regression of `two-senders-double-and-renumber-targets.md`.

**Symptom.** One sender coasted a ship, and a boat of the other sender passed it. The boat took its ID, and the ship was absent
from 53 of 74 pictures. An aircraft that crossed a prediction at 30° took its ID and callsign.

**Cause.** Two listed tracks counted as distinct only if both were listed before the coasting began. The allowance for a turn
grew with the coasting time to 0.62 of the speed, and admitted a difference in speed too.

**Fix.** Two listed tracks never pair while one coasts. The allowance admits no difference in speed, and forms a pair only
if neither track coasts and one is not yet listed. Both cases now lack a target in 0 of 74 pictures.

**Tests.** `a_boat_that_is_acquired_later`, and the three tests `the_turn_allowance_*`. Two of them at first passed without the fix,
because their targets never entered the position gate.

**Cost.** One aircraft that two slow senders already list twice may pair only after its turn.

**Not changed.** A coasting track still stays in its pair, since its separation doubled all targets of a failed sender.
So a target that first appears within the gates of a coasting track, and with its velocity, hides it until its next observation.

**Open.** The independent test of this fix found doubles after one wrong velocity. If it is the first record beside a coasting track, the double lasts 36 pictures, against 4 before. For an orbiting aircraft it lasts 53, against 14. If a paired track coasts on it, it lasts 38 in every version. No fix was tried. This one stays, because it ends a hidden ship. The expected failures are `a_wrong_first_velocity` and `coasts_on_a_wrong_velocity`.
