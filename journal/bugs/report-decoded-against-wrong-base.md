# A report was decoded against another message with the ID of its base

**Found by** the independent trace of failing seeds at c7adeaa, seed 7700042.

**Symptom.** A head restarted within 0.7 s. Saved global pictures then had fresh tracks over 30 km from their targets, with
`accuracy_m` 5: 273 missing targets, 71 doubles and 57 changed or moved IDs in one simulated run.

**Cause.** The codec took (cycle, sender, sequence) for the identity of a message's content. The new boot sent a second (25, 0),
which the root merge dropped as a duplicate. Each side then held another base under that ID, and nothing compared them. A
decoding error was only logged. A new epoch, or a step of the clock, also restarts the sequence numbers, and radars have the same codec.

**Fix.** A message with a base ends with 24 bits of a CRC over the bytes of its base messages. Those include their own checksums, so
the whole chain is covered. Any failure to decode against a base removes that base from the receiver, and counts as a missing one. The
existing receipt then lists what is left, and the sender resends from that.

| option | verdict |
|---|---|
| A message of the start cycle is never a base | Repairs this seed, but needs a rule for each further way in which an ID repeats, and verifies nothing |
| The boot in the header | Release c7adeaa cannot read it, and it misses a new epoch and a clock step |
| A receipt after any error, alone | The harmful message decoded without an error. The receipt would also list the wrong base as held |
| A checksum at the end | Chosen. c7adeaa ignores trailing bits, so no version changes |

**Tests.** In `crates/wire/tests/reports.rs`, `a_message_is_not_decoded_against_another_message_with_the_id_of_its_base` and
`with_restarts_and_lost_delayed_and_repeated_messages_every_decoded_track_is_right`. Both failed before. The seed now holds every promise.

**Cost.** 3 bytes for each message with a base. The second message with a repeated ID is still dropped, which ages its tracks by a cycle.
A link on which either end runs c7adeaa is unverified.
