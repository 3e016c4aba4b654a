# Three timers repeated data that a slow backbone was still delivering

**Found by** the independent core test; see [the first fix](retries-congest-slow-backbone.md).

**Symptom.** A backbone was configured at 10 Mbit/s and delivered 240 kbit/s. With 1,500 tracks, half of the runs had a gap of over 3 s.

**Cause.** The leader needs 11 kB/s of fragments, and sent 25. An entry takes about 400 ms there, but Raft repeated it after 260 ms, the transfer
repaired it after 200, and the link repeated its frames after 250, because it forgot the queue between two cycles. All three followed the configured rate.

**Fix.** No layer estimates the rate. Each waits for the one below it, and only the link has a timer of its own.

Simulated seeds with a gap of over 3 s, of 12, with a queue of 8 frames. Each row adds to the one above:

| change | 240 kbit/s | 200 | 170 |
|---|---|---|---|
| none | 9 of 18 | 16 of 18 | 12 |
| no entry is repeated while the mesh has a transfer to that follower | 3 | 10 | |
| no repair starts while this node holds a fragment | 0 | 3 | |
| the link's timeout includes the peak of its queueing delay, which falls by a quarter a second | 0 | 2 | |
| **an entry lives for 3 s in place of 1** | 0 | 0 | 3 |
| not kept: a window of 3 frames after a queue | 0 | 0 | 3 |
| not kept: that, and an entry is overdue 500 ms later while a transfer runs | 0 | 0 | 0 |

The last would delay the replacement of a degraded leader by as much, and that gap is already up to 2.7 s.

**Wrong guess.** That the same rules would help on a radio. The first two took `one_way_radio_cut` from 32 to 27 passing seeds of 48, all but the link's
timeout to 29, and `radio_roots` stayed at 22 of 30. They apply only to a backbone.

**Test.** `a_backbone_reduced_to_240_kbit_s_causes_no_picture_gap`, an expected failure before.

**Cost.** After a stall of a peer, the loss of the last frame of a burst is noticed later for some seconds. An entry that cannot pass occupies its link for 3 s.
