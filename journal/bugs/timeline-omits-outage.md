# The timeline omitted outages of over 10 s

**Found by** the independent storage and client tests.

**Symptom.** After an outage of 12 s, or of 18 s among restarts, `gaps` was empty, and a lookup named a cycle that answered 404.

**Cause.** The timeline trusted the name of a segment if it had about as many entries as cycles. Elections add entries without pictures.

**Fix.** The catalog holds the number of pictures of each segment that was written or checked. The timeline reads a segment that lacks more than 10, or whose number is unknown. Putting the number in the name would have left the existing archives wrong.

**Test.** `entries_without_a_picture_hide_no_gap_of_the_timeline`.

**Cost.** 16 bytes of memory for each segment.
