# The history of a merged track depended on the replica

**Found by** the independent client test, and the check of the clients' record.

**Symptom.** For an ID that had merged shortly before `from`, three replicas returned 53, 53 and 0 points.

**Cause.** The scan began at the start of the segment that holds `from`, so it saw an earlier merge only within that segment.

**Fix.** A binary search over the keyframes finds the segment in which the ID ended, however long ago, and the history continues in the survivor. Ends before `from` are not listed. Ignoring all earlier merges would also have been consistent, but a client with an old ID would get an empty answer.

**Test.** `the_history_of_a_track_follows_merges`, for every ID and four segment lengths.

**Cost.** One more segment read for each query. For each merge before `from`, about 20 in an archive of a year.
