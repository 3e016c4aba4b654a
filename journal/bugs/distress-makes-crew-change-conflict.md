# A distress in a partition made a crew's change conflict with its own

**Found by** the independent test of recorded runs at c7adeaa, find 9.

**Symptom.** A second change of a note was refused for the change of another officer, who did not exist.

**Cause.** An unsaved alarm moves the revision to the present cycle. The outbox and the console took that for the age of the marks, and so ignored the crew's saved change.

**Fix.** A partial publication states the cycle of the last saved change, and `/v1/outbox` passes it on. Keeping the revision low was rejected: the console takes a partial picture's alarms only if the revision has risen, also across nodes.

**Test.** `an_alarm_of_a_partition_does_not_hide_a_saved_change_from_the_next_one`.

**Cost.** None.
