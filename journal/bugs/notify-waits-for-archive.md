# `notify` waited for an archive for good

**Found by** the independent test of clients at c7adeaa, find 21, and that of the connectors, find 12.

**Symptom.** With only the URL of a radar, nothing was posted after the first skipped change.

**Cause.** It retried the timeline without a limit. A radar has none, and an unrecoverable gap always answers 503.

**Fix.** It warns and continues with the listed alarms: at once if no node has an archive, and otherwise after 15 s.

**Test.** `an_entry_that_only_a_partition_saw_is_saved_after_healing_and_posted_from_a_radar`.

**Cost.** An alarm that was raised and has left the list during such an outage is not posted.
