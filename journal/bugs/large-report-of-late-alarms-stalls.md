# A large report of late alarms was never saved

**Found by** the independent test of the fixes of alarms, find 6.

**Symptom.** Roots without a backbone, on a radio of 1 Mbit/s, saved neither the 3,200 entries of one segment nor its distress in 90 s. They saved 800 entries.

**Cause.** All alarms of a segment were one request, which its root repeats whole every 300 ms. The radio needs longer for one copy.

**Fix.** The root sends 100 alarms at a time, those of distress first.

**Test.** `a_flood_of_entries_is_sent_in_batches_after_the_distress` covers the split. The radio is tested only on real processes.

**Cost.** Each further 100 alarms take one or two cycles, also on a backbone: 39 s for those 3,200.
