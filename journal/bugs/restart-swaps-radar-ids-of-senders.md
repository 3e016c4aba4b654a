# A restart gave a radar ID, and its alignment, to another sender

**Found by** the independent test of connectors at c7adeaa, find 5.

**Symptom.** Four ships became eight fresh tracks, up to 1,170 m off.

**Cause.** The IDs followed the order of arrival, and were not stored.

**Fix.** `senders.json` holds the sender of each ID. [The design](../sensor-validity.md#the-sender-of-a-radar-id) has the rules for a new sender.

**Test.** `each_sender_keeps_its_radar_id_through_restarts_in_any_order`.

**Cost.** After a restart, a sender with a new address waits 13 s for the old one. With `[alignment]` it becomes a further radar.
