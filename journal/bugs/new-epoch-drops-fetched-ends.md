# The first summary of an epoch removed the ends that a radar had just fetched

**Found by** the independent test with recorded runs, twice.

**Symptom.** A radar that had last served the previous epoch answered a cursor of the new one with a reset, and omitted 14 of 15 ends.

**Cause.** The changes arrived before the summary, which emptied the log. The request stayed marked as answered.

**Fix.** A summary of another epoch repeats the request, which the cache answers at once. A delta of another history also clears that mark.

**Wrong guess.** Testing the log for the answered entries needs no hook, but answers a cycle later.

**Test.** `a_radar_that_last_served_the_previous_epoch_has_the_ends_since_a_cursor`, which was an expected failure.
