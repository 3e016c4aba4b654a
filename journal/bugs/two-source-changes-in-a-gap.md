# A ship with two source changes in a gap loses its ID

**Found by** the independent restore test.

**Symptom.** After a cut of 35 to 120 s, 14 of 16 turned ships with two source changes lose their IDs and marks. Build 11e52ac loses none.

**Cause.** By the code, `begins_outside_break` of 707aebd compares the new source with the end of the saved one. The root never learns of the source between them.

**Open.** No fix was tried.

**Test.** `a_manoeuvring_target_with_two_handovers_in_an_outage_keeps_its_id`, an expected failure.
