# After a root outage, the squawks that radars state vanished for a picture

**Found by** the independent test of the transponder fixes.

**Symptom.** After 15 s without a majority, a squawking aircraft raised `entry` in a `not_transmitting` zone.

**Cause and fix.** The 10 cycles for which a statement is held included the root's absence. They now count only
while the merge listens, as [for transponders](outage-ends-transponder-tracks.md).

**Test.** `a_stated_squawk_outlasts_an_outage_of_the_root_merge`.

**Wrong at first.** That clock catches up with the outage after 10 pictures, so a stale track then lost its
squawk. A second independent test found that. The hold now counts the pictures in which the track is fresh
(`a_stale_track_keeps_its_squawk_through_an_outage_of_the_root_merge`).

**Found again** by the independent test of clients. At 2 Mbit/s a radar repeats 16 statements a cycle to a new
leader, so 156 of 300 squawks outlasted the hold of 10 cycles, and raised false alarms. A report now says whether
the root has acknowledged all repeats, and until then no statement of that radar's tracks ends. Changes go before
repeats (`statements_that_wait_for_the_radio_outlast_a_failover`).
