# The 1,001st mark deleted a confirmed one

**Found by** the review of the manual at c7adeaa, row 15.

**Symptom.** A `hostile` mark of a lost track vanished when other tracks were marked.

**Cause.** The mark of an ended track was taken for expendable, although it returns with its vessel.

**Fix.** The new mark gets 409. Zones and corrections already did.

**Test.** `the_counts_of_marks_and_zones_are_limited`, which required the eviction before.

**Cost and limits.** Officers must remove old marks. Open alarms beyond their limits are still dropped, and counted in `overflow_count`.
