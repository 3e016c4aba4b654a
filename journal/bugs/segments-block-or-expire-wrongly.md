# Segments were never deleted, or deleted too early

**Found by** the independent test of storage at c7adeaa, three leads from the code.

**Symptom.** A radar whose ID had changed never deleted its old segments, and 16 of them blocked later uploads. A segment with an unconfirmed time never expired. A root with an unconfirmed clock that was ahead could expire segments within the limit.

**Cause.** The confirmation went to the node in the segment's name. An unconfirmed time gave no age. The expiry used the cycle offset of the mesh, which follows an unconfirmed clock.

**Fix.** The confirmation goes to the radar that offered the segment. Each root records the saved time at which it first held a segment with an unconfirmed time. The expiry uses the offset of the newest saved picture.

**Test.** `a_radar_whose_id_has_changed_deletes_its_uploaded_segments`, `a_segment_with_an_unconfirmed_time_expires_by_its_receipt_and_is_not_fetched_again`. The offset has no test.

**Cost.** One empty file for each segment with an unconfirmed time, which is never deleted.
