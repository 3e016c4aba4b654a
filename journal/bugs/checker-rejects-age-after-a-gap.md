# The checker rejected a true age after a gap in the pictures

**Found by** the fault search, as seed 970387 (`wrong_age`).

**Symptom.** After 64 cycles without a global picture, a track named data of cycle 23. Clients had last seen cycle 22.

**Cause.** The age was true. The source of that data ended in cycle 26, and its radar reused the number. For data that old, the checker looked only at the listed sources of the two pictures, and found the number's new target. The promise allows any radar that held the target.

**Fix.** The checker searches all sources of the target if the data is newer than the previous picture. It already did so for the first picture of a scope.

**Test.** `a_picture_after_a_gap_may_have_the_age_of_an_ended_source_that_it_does_not_list`. It also shows that an age which is one cycle too low still fails.
