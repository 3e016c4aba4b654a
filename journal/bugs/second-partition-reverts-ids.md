# A second partition brought back the replaced IDs of the first

- **Found by** the independent core test. A marked target showed its old `p11-…` ID, without the mark, for a whole partition.
- **Cause.** The partition root started from its last own picture. A radar uploads its global labels only after the digests have differed, and `adopt_label` followed newer labels only in the request before that.
- **Fix.** A global label also replaces a binding that is unchanged since the base picture. An age limit on the base would have left the bug for short intervals.
- **Test.** `a_second_partition_keeps_the_ids_that_replaced_those_of_the_first`.
- **Cost.** None.
