# `status` did not name a unit that still accepted the old key

**Found by** the independent operator test.

**Symptom.** A radar missed step 3 of a key change, and `status` printed "No alarms". So it did for step 1.

**Cause.** A node reported only the key that it seals with, which those steps do not change.

**Fix.** The status of a node and the health of a radar have `has_secondary_key`. If it differs between nodes, an alarm
names both groups. By radio the flag shares the byte of `feed_ok`, so no message grows.

**Limits.** The roster does not save the flag, so a silent radar is compared only once it is heard again. If every unit
still has two keys, none has missed a step, and there is no alarm.

**Test.** `two_radars_give_one_track_through_a_change_of_key`.
