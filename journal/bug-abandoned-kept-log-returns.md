# A log that a recovery had abandoned replaced the current one

**Found by** the third independent test of the root tier.

**Symptom.** After read errors on all replicas, `root recover`, and read errors again within one segment, 12
saved cycles answered 404.

**Cause and fix.** Both starts had kept their log, and the longer one won. Only kept logs whose last entry has
the latest term are now candidates.

**Test.** `of_two_logs_that_starts_could_not_read_the_one_of_the_later_term_continues`.

**Open.** `backup` still ranks kept logs by length. The same test found three faults in the precedence of forks,
which are expected failures at the end of `stale_archives.rs`. The stop by a long backup of a discarded recovery
comes from the rule that a longer recovered log wins. That rule stays, because without it a recovered history is
set aside.
