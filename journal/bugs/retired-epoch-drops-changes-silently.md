# The changes of a retired epoch vanished without a word

**Found by** the reading of the manual at c7adeaa (row 3), and shown by the independent tests of storage and of the operator's tools.

**Symptom.** Two epochs save, and one confirms a mark. After `root retire` the mark is gone, and nothing says so.

**Cause.** The procedure dealt only with cycles. No replica knew where the two epochs had parted.

**Fix.** Replicas of different epochs now exchange enough of their lineages to find the last common entry. `root retire` and `root join` print the audit records after its cycle, with their authors and values. The audit log already describes every confirmed change, so no table needs a comparison of its own.

**Rejected.** Carrying the changes over: track IDs differ between the epochs, and both can have changed one zone or user. The `min_cycle` of the later epoch as the fork: `--min-cycle` and heard replicas raise it, which would hide changes.

**Test.** `retire_and_join_list_the_changes_that_the_kept_epoch_lacks`.

**Cost.** One read of the archive when another epoch is first heard. If none is heard, `retire` lists all changes, and `join` none.
