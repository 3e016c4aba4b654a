# Two users' exports in one millisecond shared a record

**Found by** the independent test of the clients at c7adeaa, find 17.

**Symptom.** 30 confirmed exports had 15 records.

**Cause.** The test for a repeated event omitted its author.

**Fix.** It compares the author.

**Test.** `equal_events_of_two_authors_have_two_records`.
