# Explicit types for the frequent messages

## Problem

Hellos, clustering messages, edits and replica messages were postcard of the types that the logic uses. Reordering a field there
changed the bytes on air, and adding one needed all nodes at once. The recorded fixtures only decoded and encoded again, which misses
a swap of two fields of one type, and they lacked most variants of edits.

## Options

Only the last was built. The others were weighed from the layouts.

| option | bytes | verdict |
|---|---|---|
| Protobuf, like the other messages | A tag for each field, and a length for each nested type. A hello's state has 14 fields, and a replica's status over 40 | Beacons are 7% of the bytes in `reference`, and every seeded result would change |
| A format with field numbers on the internal types, such as `minicbor` | As above | The logic's types would still be the format |
| Fixed fields in postcard, then a protobuf extension (kept) | Unchanged. A later field costs its tag | The fixed fields can never change or go without a protocol version |

- A frame holds several records, so nothing can follow a hello's fields. A later record is a tag and a byte string, which a receiver skips.
  Further fields of a hello become such a record.
- The records of a frame were already used for nothing else, and moved to `wire` as they were.
- The other types have methods and private fields, and the archive stores some of them. So `wire` has a copy of each, and `impl_wire_form!`
  maps them by name. A field that one side lacks does not compile. The price is 74 copied types.
- An edit is the exception to skipping: a leader that skipped a zone's new filter would save another zone than the officer's.
  Such a field changes the archive too, and needs a protocol version.

## Check

`positional/fixtures.txt` has the bytes and the value of each variant, 75 messages. Each also passes through a type with two more fields, in both directions.
`tools/check_upgrade.py` does that with real binaries: its next build adds a record to each hello and a field to each of these messages from its start.

## Limits

- A relay of an older build encodes a relayed append and an advertisement's scope again, and so drops their later fields. An advertisement's payload keeps them.
- A new kind of packet or route needs a protocol version.
