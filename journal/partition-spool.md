# Recording what a partition saw

A radar that was cut off for 42 s showed a target to its crew for 24 s, and the archive never had a row of it.

## Who records

| option | verdict |
|---|---|
| Every node records what it serves | A radar without a client has no picture, and 60 crews would upload 60 copies |
| Every radar records its local tracks, and the roots merge them afterwards | No crew saw that picture, and the upload is as large as the sources, about six times the tracks |
| The partition root records what it builds | Chosen. One copy, with the IDs that the crews saw. It is lost if that unit is, until the upload |

## How the roots store it

| option | verdict |
|---|---|
| Entries of the replicated log | Six hours of backlog would compete with the live entry for the same syncs, and belong to one epoch |
| Immutable files, named by their checksum | Chosen. A set that only grows needs no order and no leader, and survives a change of epoch |

Two roots compare the digest of all their segments every 10 s, and split a range that differs into 16 until it has at most 32. Equal roots exchange two short messages. A design in which both sides split in turn was dropped on paper: the side that ends up with the short range can be the one that lacks the segment.

## Who sets the pace

If radars pushed, 600 that rejoin together would each take their share of the channel. So a root fetches, from two radars at a time. The numbers of the alternatives were not measured; the test with 60 radars bounds the bytes of a cycle at 15 budgets, where pushing would take 60.

A segment is sealed after a minute or 2 MiB. A keyframe is about six deltas, so a minute costs a tenth more than deltas alone.
