# The parts of a correction

## The problem

A correction described its two parts by their sources in one picture. Eleven finds at c7adeaa came from that: sources restart, and a
part goes stale while the merged track stays fresh. An undo then had no data of the part, and a lapse no distance between the parts.

## Where a part's data is kept

Only the last option was built.

| option | verdict |
|---|---|
| Refuse a correction or an undo while a part is stale | An officer could not undo a wrong merge during a cut, which is when it hides a vessel. |
| Update `stale_row` of the record in each cycle | Each cycle would be a new revision of the annotations for every client. The row is also dated by the correction's cycle, and a new field would change the archive format. |
| Keep the last data in memory | A new leader would lack it. |
| A table of the root state (kept) | 11 fields for each part, of at most 500 corrections. c7adeaa skips the table. A partition on a radar has no root state, and learns the parts from its own reports. |

A head fuses sources that agree, and does not state which. Such an input counts for a part with a current source, unless it is over 200 m from
that part's recent data: a radar that was just cut off still counts as current for a few cycles.

## Marks

The root merge states each separation in the picture that shows it, with the part's new ID. Inferring it from `split_from` was rejected, since the associator
can split the same track in the same cycle. A field that only the merged mark stated moves with its present value. A field that an officer first sets on the merged
track stays with the ID.

## Drops in a partition

Applying no drop in a partition, as for masks, would have been simpler, but every cut would bring all dropped clutter back to a crew. So a node applies the
drops that it knows to be current, and ends them by the rule of the global picture.
