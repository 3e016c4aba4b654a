# The export of the second vessel of a pair lacked its alarm

**Found by** the independent test of files at c7adeaa, find 5.

**Symptom.** `export --id` showed a rendezvous only on the first vessel.

**Cause.** Exports and areas selected alarms by `track`, and ignored `other`.

**Fix.** They use `Alarm::list_tracks`.

**Test.** `an_alarm_of_a_pair_belongs_to_both_tracks`.

**Cost and limits.** `other` keeps the ID that it had at the alarm, also after a merge.
