# A replica never caught up if a checkpoint took over 16 cycles

**Found by** the independent core test.

**Symptom.** On a radio of 1 Mbit/s with 1.3 MB of marks, a restarted follower installed one checkpoint after another and never voted.

**Cause.** The leader kept 16 entries, on the assumption that a checkpoint is as large as ten. Annotations make it hundreds.

**Fix.** It keeps as many bytes of entries as its last checkpoint had, up to 4,096 entries. A link on which more accumulate during that transfer cannot keep up with the log anyway.

**Test.** `the_entries_after_a_checkpoint_stay_until_they_outweigh_it`.

**Cost.** Up to the size of one checkpoint in memory.
