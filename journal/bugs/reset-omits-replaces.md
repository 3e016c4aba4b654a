# After a root outage, streaming clients never got `replaces`

**Found by** the independent test with recorded runs at c7adeaa, find 11.

**Symptom.** 0 of 15 IDs of a partition were linked to their global IDs.

**Cause.** The first global picture had the cycle of the client's last partial one and was skipped, and a reset listed only the origins of its own picture.

**Fix.** The reset that ends a partition also lists each `replaces` that the node has logged since that partition began.

**Test.** `a_client_that_leaves_a_partition_gets_the_replacements_of_the_pictures_that_it_skipped`.
