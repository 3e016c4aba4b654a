# A refill fetched the same expired segment for ever

**Found by** the independent operator test.

**Symptom.** A replica on a new disk had a write error while the leader was deleting history. The operator then lifted the limit. 90 s later the replica still lacked all 200,265 entries.

**Cause.** A request names a gap, and the peer answers with its oldest entries in it. The replica had heard a deletion limit above those, so it deleted each chunk, and the gap began at 0 again. Any peer that deletes later than the requester can cause that.

**Fix.** Retention keeps the oldest segment while it ends at a gap that has not expired. The refill continues from it, and it goes once the refill has passed it.

**Rejected.** Forgetting the announced limit covers only this trigger. Sending the limit with the request fails when a segment takes several chunks, and the first ends before the limit.

**Test.** `a_refill_passes_the_expired_entries_that_its_peer_still_holds`.

**Cost.** A replica with a gap can hold one expired segment.
