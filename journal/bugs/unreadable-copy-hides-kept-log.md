# An unreadable log without entries of its own hid a kept log

**Found by** a reading of the journal at c7adeaa, where it was a conceded limit.

**Symptom.** A start kept an unreadable log, and wrote a new one from the last sealed segment. If that one became unreadable for good, the first stayed hidden although it could be read again.

**Cause.** A start could not tell whether an unreadable log had extended the archive, so it assumed so.

**Fix.** Until it has, the log is named `*.copy.seg`, and its sealed segment stays. An unreadable copy is quarantined, and hides nothing. A log that has extended the archive still supersedes the earlier ones.

**Test.** `an_unreadable_log_that_has_added_no_entry_hides_no_earlier_one`.

**Cost.** One more rewrite of the log after such a start.
