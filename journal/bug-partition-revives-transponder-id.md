# A second partition listed a transponder under an ID that had ended

**Found by** the independent test of the fixes of IDs.

**Symptom.** An aircraft ended as 2 and returned as 3. In the next partition it was 2 again.

**Cause and fix.** The partition started from its own old picture, and took a receiver's label only if that was
older. A global label now replaces an ID that is only inherited.

**Test.** `a_partition_from_an_old_picture_revives_no_ended_id`.

**Open.** A receiver has no label while a radar track holds its transponder, or after a wild fix, so a partition
then issues a new ID. So does a new leader if the radar track ended just before an outage, because the restored
emitter has no fix to carry it.
