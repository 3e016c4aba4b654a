# A member of a retired epoch denied the first cycles of the next

**Found by** the independent test of storage at c7adeaa, find 8.

**Symptom.** For about a second of each `root resize`, a member that had not joined answered 404 for a saved cycle, and gave an older one as the newest.

**Cause.** A majority of the retired epoch still confirmed reads, although it cannot know of its successor.

**Fix.** No read is confirmed once the retirement is applied. The index of any later read covers that entry, so a lagging follower applies it first.

**Test.** `a_retired_epoch_confirms_no_read`.

**Cost.** Such a read waits for the first partial picture, and a saved cycle that the member lacks answers 503.
