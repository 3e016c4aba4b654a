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

A head fuses sources that agree, and does not state which. Such an input counts for the part whose last data is nearer by 200 m,
and for each part with a current source within 200 m.

## Marks

The root merge states each separation in the picture that shows it, with the part's new ID. Inferring it from `split_from` was rejected, since the associator
can split the same track in the same cycle. A field that only the merged mark stated moves with its present value. A field that an officer first sets on the merged
track stays with the ID.

## Drops in a partition

Applying no drop in a partition, as for masks, would have been simpler, but every cut would bring all dropped clutter back to a crew. So a node applies the
drops that it knows to be current, and ends them by the rule of the global picture.

## Found by the random test

Two ships 1,500 m apart, with 40 requests or undos in each run, and random cuts, restarts and failovers. The first version failed 15 of 200 seeds.

| cause | fix |
|---|---|
| A fused input was given to a part by the state of its radar, which lags the reports in both directions. A stricter use of that state failed 38 of 300 seeds | It goes to the nearer part |
| The bond of a transponder stayed `confirmed` when an undo gave it far sources, so its fix replaced a stale ship | Each action measures the offset |
| The spread of a merge stayed in `accuracy_m` after the undo, and a new leader merged the parts again | The undo clears it |
| A new leader dates the birth of a source too late by the lists that its radar has skipped | Each part saves the last cycle in which it held the source |
| A new leader has the position of the echo for a rebound transponder, and bound it to that echo again after the undo | It waits for a fix |

Seeds 573 and 1027 of the first 1,200 still fail the test of the age: after a failover, a track at the right position is 2 or 3 cycles late.
They were not traced. The repository runs the first 60.
