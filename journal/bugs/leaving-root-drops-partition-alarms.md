# The alarms of a partition were lost with the root that had recorded it

**Found by** the independent test of the operator's tools, find 10.

**Symptom.** After `root resize` or `root replace`, the members had the segment of the former member, and never raised its `entry` alarm.

**Cause.** Only the recording root had the marker of an unreported segment, and it reports only as a member of a majority.

**Fix.** A chunk states that its segment is unreported, and the receiver syncs the marker before the segment. The root that reports it tells the others with `Saved`. A member reports the segment of another root after 5 s without such news, and 5 s more for each member with a lower ID. The wait only avoids repetitions, which the leader skips.

**Rejected.** Reporting each copy: a refilled disk would raise the alarms of years. Letting the former member send its report: it can be shut down as soon as the members have its segments.

**Test.** `one_member_reports_the_segments_of_a_root_that_has_left`.

**Cost.** One field, which c7adeaa skips, and a marker file for such a copy. A lost `Saved` costs a second replay. A backup has no markers.
