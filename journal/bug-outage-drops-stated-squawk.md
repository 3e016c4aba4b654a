# After a root outage, the squawks that radars state vanished for a picture

**Found by** the independent test of the transponder fixes.

**Symptom.** After 15 s without a majority, a squawking aircraft raised `entry` in a `not_transmitting` zone.

**Cause and fix.** The 10 cycles for which a statement is held included the root's absence. They now count only
while the merge listens, as [for transponders](bug-outage-ends-transponder-tracks.md).

**Test.** `a_stated_squawk_outlasts_an_outage_of_the_root_merge`.
