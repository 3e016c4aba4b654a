# The old disk of a replaced only member saved a second history in its epoch

**Found by** the independent test of the operator's tools, find 1.

**Symptom.** Station 1 starts on a disk from before `root replace --old 1 --new 7`. If it heard 7 only after its first 400 ms, both led one epoch for good, and a revoked user got 200. After a change of the group key, neither stated a conflict.

**Cause.** Two faults. [The stop of an old only member](old-pin-leads-second-tier.md) was keyed by epochs, and a replacement keeps the epoch. And neither station had a reason to send to the other: they met only if the image started within the 10 s in which 7 still knew its peer.

**Fix.** The leader sends its status to every former member. An only member states there that it has replaced the receiver. An only member whose log lacks that replacement gives up its vote and its users, also through a later cut.

**Rejected.** Inferring the replacement from a stranger with a common term needs no new field. But a log from before epochs lists no former members, so both sides would stop.

**Open.** After the replacements A, B, A, the image of B and the live A each list the other as replaced, and no log records when. Neither stops.

**Tests.** `the_image_of_a_replaced_only_member_stops_when_it_can_reach_its_successor`. The expected failure is `…_for_a_successor_that_was_also_its_predecessor`.

**Cost.** One more status for each former member, if a route to it exists, and one optional field that c7adeaa skips. What the image has confirmed out of contact stays in its archive only.
