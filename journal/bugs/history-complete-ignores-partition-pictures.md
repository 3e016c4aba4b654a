# `history_complete` ignored the pictures of partitions

**Found by** the independent test of storage at c7adeaa, find 2.

**Symptom.** Three disks were exchanged, each after `history_complete`, and no root had the uploaded segment.

**Cause.** The replica knew nothing of the spool, and the spool did not know whether a comparison had finished.

**Fix.** The spool states whether it is complete, and the status, the metrics, `resize` and `backup` include that; see [the design](../partition-durability.md).

**Test.** `a_rolling_exchange_of_disks_that_waits_for_completeness_loses_nothing`, `a_restarted_root_is_complete_without_a_dead_member_and_not_while_it_cannot_store_a_segment`.

**Cost.** After a start, `history_complete` waits for one comparison with each root.
