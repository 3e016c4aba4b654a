# A squawk 7700 without a position raised no alarm

**Found by** the independent test of edge cases at c7adeaa, find 1.

**Symptom.** An aircraft whose GNSS had failed for over 30 s squawked 7700, and its track kept the old squawk.

**Cause.** Only a fix carried the digest of a description, and only a fix could be urgent.

**Fix.** A contact has both too, and an urgent one comes with its description.

**Test.** `a_squawk_without_a_position_starts_and_ends_a_distress`.

**Cost and limits.** Up to 3 bytes for each contact, in a field that c7adeaa skips. An aircraft that has no track still raises no alarm.
