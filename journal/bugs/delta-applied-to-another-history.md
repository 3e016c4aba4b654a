# Deltas were applied to a picture of another history

**Found by** the independent operator test.

**Symptom.** The two sides of a `root recover` met, or the abandoned side was stopped. A radar of that side, and
`trackmesh watch` after its failover, then served global pictures with wrong positions and zones for as long as they ran.

**Cause.** A base was named by its cycle, on the assumption that global pictures are identical everywhere. Two histories
have different pictures for one cycle, and the decoder checks only the cycle and the lengths of the lists. The same
assumption was in the console's stream and replay, in the cache of encoded deltas, and on a replica that sets its
history aside while it runs: its open streams got the new log's deltas, and its change log mixed both histories.

| option | cost | result |
|---|---|---|
| The Raft term as the identity | Pictures, radars and clients do not have it. New stream frames | Rejected |
| A checksum in each delta | A pass over all tracks in each cycle, on the leader and in each client. Existing clients stay wrong | Rejected |
| A keyframe at each change of node | Ten times a delta on the radio at each election | Rejected |
| The receiver states a checksum of its base | A pass over the base on each side for each request | Chosen |

**Fix.** A radar's request and the API's `base_checksum` hold a CRC-32 of the base. Without a match the answer is a
keyframe, so a program that sends only `base` is correct too. After a mismatch, or when its replica sets its history
aside, a node drops its global changes and gives its clients a reset. The cache of deltas is keyed by the base itself.

**Cost.** Up to 5 bytes in a request on the radio, and 1 in a reply. A client without the checksum gets a keyframe at each
reconnection. That includes the live view of the console, which decodes only a part of a picture and cannot compute it.

**Open.** `after` is only a cycle. A client that enters another history without a checksum, or after the node has dropped
that base, gets right pictures but no reset, so tracks vanish without an end. Its request equals that of a client of
the current history (`a_cycle_of_another_history_gives_a_reset_without_a_checksum`). The Rust client
finds such a track itself after each reconnection, and reports a reset. With an area it cannot, since leaving that is no end.

**Tests.** `a_base_of_another_history_is_replaced_by_a_keyframe`, and `forks::` in the tests of `trackmesh-api`.
