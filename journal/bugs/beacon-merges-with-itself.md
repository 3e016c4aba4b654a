# A distress beacon that got its fix crashed the leader

**Found by** the independent test of fusion at c7adeaa, find 11.

**Symptom.** A SART sent its stored position, and then its true one 20 km away. Six minutes later the leader panicked with "the handle names a removed track".

**Cause.** `follow_jumps` assumed that no transmitter starts after its own last fix. An inoperative one is dated before its start, so it was its own successor, and the merge deleted the survivor.

**Fix.** A successor is another transmitter, and `merge_transmitters` refuses equal keys.

**Test.** `a_beacon_that_gets_its_fix_far_from_its_stored_position_has_one_track`.
