# A radar at a new address lost its alignment, and its tracks their IDs

**Found by** the independent test of the sensor fixes, find 1 and 2. c7adeaa did not have it.

**Symptom.** With `[alignment]` of 10°, fresh tracks were up to 1,172 m off for good. Without one, a new address at a restart ended all tracks.

**Cause.** The stored sender includes its address. The aligned ID never passed on, and the lists of any other were empty while the new sender waited for it.

**Fix.** A sender with the same tag block source, or the same names under `sensor.sender`, takes the ID of its only silent namesake. The numbers of a waiting sender are listed as unobserved.

**Test.** `a_named_sender_keeps_its_sensor_at_a_new_address`, `the_numbers_of_a_sender_are_held_while_it_waits_for_a_sensor`.

**Cost.** An unnamed sender is stale for 13 s, and still loses an alignment. The talker alone cannot decide, since most radars use `RA`: a second radar would get the alignment without a fault, whereas the lost alignment has one.
