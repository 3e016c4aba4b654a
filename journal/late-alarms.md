# Alarms from the pictures of a partition

A distress or a zone entry that only a partition saw was never saved. The options were compared on paper.

| option | verdict |
|---|---|
| The partition root keeps its alarms in an outbox | It knows the zones only if a client has asked it for a picture, and would need a second durable queue |
| The leader evaluates every segment | It would have to save which ones it has evaluated, without a bound |
| Every root evaluates what it stores | A refilled disk would raise the alarms of years again |
| The root that gets a segment from its radar, or has recorded it, evaluates it | Chosen. The radar's copy is the durable queue: it is confirmed only after the alarms are saved. A root marks its own segments on disk |

That root can leave before it has reported, so [each copy inherits the marker](bugs/leaving-root-drops-partition-alarms.md).

The replay starts from the last global picture before the segment, which has the zones, their occupants and the ongoing signals of that time, and then runs through the previous segment without raising anything. Taking the first picture as the start would miss each entry at a boundary, or raise one for every moored ship.

The last global picture of the segment adds the zones that were drawn meanwhile, and the [transponders that only the other side heard](bugs/late-entry-for-ship-heard-elsewhere.md). Tracks get their former IDs back after a [restart of their node](bugs/restart-in-partition-raises-late-alarms.md).

The leader skips an alarm if it has one of the same cause for the same ID, address or source, within 10 s or while the condition lasted. So a repetition has no effect, and a signal that outlasts the partition has one alarm. It also skips a repeated signal whose last observation was over 10 s old, since a partition that starts from an old picture inherits its signals. Position is no evidence: a second alarm costs less than a hidden boat.

An alarm is as late as its upload, which takes 2% of the radio. Triggers and the watch list are not replayed: their episodes last for up to an hour, and a partition sees only some of the radars.
