# `status` did not name a radar that had missed step 2 of a key change

**Found by** the independent operator test.

**Symptom.** `status` on a root printed "No alarms" and exited 0. Step 3 then cut that radar off.

**Cause.** Only the keys of the nodes that answered were compared, and those of radars that were already silent.

**Fix.** The comparison includes each radar that the leader hears. The alarm lists up to 12 nodes for each key, so that
a majority of 600 cannot hide the one that differs.

**Tests.** `two_radars_give_one_track_through_a_change_of_key`, `the_alarm_of_a_large_fleet_is_short_and_names_the_minority`.
