# `root replace` of an only member lost the pictures of partitions

**Found by** the independent test of storage at c7adeaa, find 1, and that of the operator's tools, find 3.

**Symptom.** The new station reported `history_complete` without any uploaded segment.

**Cause.** A root compared its segments only with present members, and `replace` removes the old one at once.

**Fix.** A root compares with every root that it hears. An only member records its predecessor on disk until the copy is complete; see [the design](../partition-durability.md).

**Test.** `the_successor_of_an_only_member_is_complete_once_it_has_the_segments_of_that`.

**Cost.** Two short messages every 10 s for each further root that is heard.
