# When a root has all pictures of partitions

`root replace` and a rolling exchange of disks lost confirmed segments, since `history_complete` described only the cycles. The options were compared on paper.

## Whom a root must compare with

| option | verdict |
|---|---|
| Every member | One dead station would keep a restarted root incomplete, and block `resize` |
| A majority | An empty disk can have been part of the majority that confirmed a segment |
| A majority, and every root that it has heard since its start | Chosen. An empty disk gets its vote only from the others, so it has heard them |
| A list of all segments in the replicated log | Exact, but it grows without a bound and belongs to one epoch |

A second restart forgets who was heard. A loss then needs a segment that only the unreachable member has, and the loss of that disk too.

The predecessor of an only member has the only copy and is no member, so that wait is on disk.

## When it stops being complete

Not at each missing segment: every upload would raise an alarm for a second, and could refuse a `resize`. A new segment is on a majority before its radar deletes it. So only one that is still missing at the next comparison counts, 10 s later.

A damaged segment that no root has does not keep a root incomplete, or it would block `resize` for good. It has its own alarm.

## Where the two facts are joined

The API decides by the replica's `history_complete` whether an absent cycle proves anything. Joining them in the replica would answer 503 for cycles while a segment is copied. They are joined in `/v1/status`, the metrics and the answers to `root` commands.

## What stays

A partition has one copy until its upload. A second copy on another radar would cost the airtime of a whole picture in every partition, and a lone radar has no second disk. Nothing calls those pictures saved.
