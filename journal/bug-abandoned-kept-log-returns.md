# A log that a recovery had abandoned replaces the current one (open)

**Found by** the third independent test of the root tier.

**Symptom.** After read errors on all replicas, `root recover`, and read errors again within one segment, 12
saved cycles answered 404. `backup` copies only the abandoned log.

**Cause.** Both starts keep their log, and the longer one wins.

**Tried and undone.** Preferring the log whose last entry has the later term passed the unit test, but not the
first case. A fourth independent test showed that it also lost cycles where the current log was the longer: a
recovery that cannot read the old log can draw a lower term. Ranking by the last cycle is not tried yet.

**Test.** `of_two_logs_that_starts_could_not_read_the_later_one_continues` is an expected failure. A fix must
also pass with a lower term.

**Related.** Three faults in the precedence of forks are expected failures at the end of `stale_archives.rs`.
The stop by a long backup of a discarded recovery comes from the rule that a longer recovered log wins. That
rule stays, because without it a recovered history is set aside.
