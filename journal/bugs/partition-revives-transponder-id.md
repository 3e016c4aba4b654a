# A second partition listed a transponder under an ID that had ended

**Found by** the independent test of the fixes of IDs.

**Symptom.** An aircraft ended as 2 and returned as 3. In the next partition it was 2 again.

**Cause and fix.** The partition started from its own old picture, and took a receiver's label only if that was
older. A global label now replaces an ID that is only inherited.

**Test.** `a_partition_from_an_old_picture_revives_no_ended_id`.

**Found later.** A receiver had no label while a radar track held its transponder, or after a wild fix, so a partition
then [issued a new ID](transponder-id-lost-in-partition.md). So did a new leader if the radar track
[ended just before an outage](track-returns-to-older-observation.md).
