# The variation of a receiver made a compass contradict itself

**Found by** the independent test of the sensor fixes, find 3. c7adeaa did not have it.

**Symptom.** RMC stated a variation of 0, and the compass sent HDG with 5° east, and HDM. Tracks were 600 m off, and then stale with `ambiguous_sender`.

**Cause.** HDG used its own variation and HDM that of the receiver, so the heading alternated.

**Fix.** The variation of the compass in use ranks first.

**Test.** `the_variation_of_the_compass_in_use_outranks_that_of_the_receiver`.
