# When partitions met, the lower node ID won, not the older track ID

- **Found by** the independent fusion test: nine `p12-…` IDs were replaced by `p11-…` IDs that were 15 s younger.
- **Cause.** The registry took the smaller `TrackId` as the older, and the node is in its high bits. The checker made the same comparison, so it demanded the bug. The audit did not.
- **Fix.** Both use `TrackId::is_older_than`, which compares the sequence first. `Ord` stays, because the encodings sort by it.
- **Tests.** `the_ids_of_the_earlier_partition_survive_although_its_root_has_the_higher_node_id`, and a mutant of each direction for the checker.
- **Cost.** None.
- **Open.** The sequence holds the start of the partition, not the time of issue. A range for each cycle would overlap those of the node's later partitions, and was not built.
