# `publish` renumbered a track that began in a partition

**Found by** the independent client test.

**Symptom.** On healing, CAT062 number 5 ended and the target returned as 6.

**Cause.** Numbers were kept by track ID, which changes with the scope for such a track.

**Fix.** On a change of scope, a fresh track's number is reserved for 10 s for a new ID with one of its sources, or its
transponder. The independent test showed that sources alone miss a track that only AIS holds.

**What failed.** `replaces` was the first idea, but `publish` may skip the one picture that has it, and a change of
partition has none. Matching only in the first picture failed on real processes, where the track came a cycle later.

**Test.** `a_track_keeps_its_number_under_the_id_of_another_scope`.
