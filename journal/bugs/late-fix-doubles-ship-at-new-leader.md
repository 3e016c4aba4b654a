# A late fix doubled a ship at a new leader

**Found by** the independent test of transponders.

**Symptom.** After a failover, a ship that had turned since its delayed fix had a second, stale track for as long as the delay.

**Cause.** The past positions of radar tracks are not saved, and their absence counted as evidence that no radar held the ship.

**Fix.** Such a transmitter waits for a fix that can be compared, if radars cover its position and hold a track without a transponder within its reach. Saving the trails was rejected: 2.5 kB for each track.

**Test.** `a_late_fix_from_before_a_failover_makes_no_second_track`.

**Cost.** If that ship is no radar track, its stale track appears later by up to the delay of its fixes.
