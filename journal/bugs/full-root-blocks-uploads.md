# A root that was low on space blocked the uploads of its radars

**Found by** the independent test of the operator's tools, find 7. It was a regression of the reserve of 64 MB.

**Symptom.** No root got the pictures of a partition or raised their alarms, although two of three had space.

**Cause.** A radar offers its segments only to its nearest root, and that kept the offer to itself. A root whose writes fail did the same.

**Fix.** Such a root forwards the messages of its radars to one member, and that member's answers to the radars. It chooses the next member after 12 s without an answer. The member stores, reports and confirms as for any upload, and the radar needs no change.

**Rejected.** Keeping the segment in memory and serving it from there needs a second rule for the majority and for the report.

**Test.** `a_root_that_cannot_store_segments_relays_the_upload`.

**Cost.** Two messages between roots, which c7adeaa ignores, so only an upgraded member takes such an upload.
