# A log that a recovery had abandoned replaces the current one

**Found by** the third independent test of the root tier.

**Symptom.** After read errors on all replicas, `root recover`, and read errors again within one segment, 12
saved cycles answered 404. `backup` copies only the abandoned log.

**Cause.** Both starts keep their log, and the longer one won. The wrong assumption was that the contents of
two logs tell which is current. The replica knows that already, from the order in which it renamed them.

**Tried and undone.** Preferring the log whose last entry has the later term passed the unit test, but not the
first case. A fourth independent test showed that it also lost cycles where the current log was the longer: a
recovery that cannot read the old log can draw a lower term.

**Rejected.** Ranking by the last cycle fails if the current log has no picture yet, or if clocks were corrected
in between. Refusing to start, as the release did, takes a replica out for one bad sector.

**Fix.** The name of a kept log has a sequence number. A start and a backup undo the renames, newest first,
through one function. A log that extended the archive thus supersedes the earlier ones, as it does when it is
readable. While it stays unreadable, the replica counts as a lost disk and `backup` exits 1.

**Tests.** `of_two_logs_that_starts_could_not_read_the_later_one_continues` (with a lower and a higher term),
`a_superseded_log_does_not_continue_while_its_successor_is_unreadable` and
`logs_that_were_renamed_at_different_indexes_return_in_one_start`.

**Cost.** A kept log that is unreadable for good hides the earlier ones until it is moved away.
