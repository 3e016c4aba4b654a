# `root backup` omitted a log that a start could not read

**Found by** the independent test of the root tier's fixes.

**Symptom.** Exit code 0 without the last 12 saved cycles.

**Cause.** The backup listed only `.seg` files.

**Fix.** It also reads the `.unreadable` logs that a start would read, and reports those that it cannot.

**Test.** `a_backup_copies_or_reports_a_log_that_a_start_could_not_read`.

**Cost.** None.
