# The record of a partition differed from what its crews saw

**Found by** the independent test of recorded runs at c7adeaa, find 13, and the reading of the journal at c7adeaa, row 28.

**Symptom.** A dropped track was recorded as an ordinary one. A radar's own pictures, and those that a partition root withheld from its own clients, were not recorded.

**Cause.** The recorder omitted all annotations, and got only the pictures that the partition root served itself.

**Fix.** The record keeps the corrections. A partition root records each picture that it builds, and a radar out of contact its own pictures. A segment continues across scopes, so these add no file.

**Test.** `a_record_keeps_the_corrections_and_pictures_of_several_scopes`.

**Cost.** A segment is sealed one cycle later. Each radar with clients can upload a short segment for each cut, and the first recorded pictures of a partition can lack tracks.
