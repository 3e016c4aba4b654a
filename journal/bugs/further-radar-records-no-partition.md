# A partition whose root was a further radar was not recorded

**Found by** the independent test of storage at c7adeaa, find 9, and that of the connectors, find 20.

**Symptom.** A cut-off boat with two senders served pictures, recorded none and raised no alarm.

**Cause.** The driver discarded every output of a further radar.

**Fix.** Its pictures go to the spool of its node. The segment has the ID of that node, to which a root of c7adeaa sends its confirmation.

**Test.** `the_pictures_that_a_further_radar_builds_go_to_the_spool`.

**Cost.** None.
