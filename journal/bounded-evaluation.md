# Bounding the evaluation and the root state

## The problem

Valid zones could [make saved entries unreadable](bugs/oversized-root-state.md), [stop the leader's heartbeats](bugs/zones-stop-heartbeats.md)
and [omit alarms in silence](bugs/pair-search-omits-in-silence.md). A fix had to work beside replicas of c7adeaa, whose decoder and
list of alarm causes cannot change.

## Decisions

Only the kept options were built.

| question | rejected | kept |
|---|---|---|
| How the leader knows that an entry decodes | Decoding it before the proposal: that delays each picture, tests only the new decoder, and leaves no remedy. | Counting what the old decoder charges, which needs only the lengths of the records. |
| What happens beyond the limit | Refusing the picture, which stops the tier as before. | The costliest list is halved until the state fits. Those lists only improve a failover. Fleet state and marks are never cut. |
| The layout of episodes | A limit of episodes for each track: beside 300,000 records it would be about five. | A table for each zone, and a record for each episode. A zone that is not tested shares its table with the last picture. |
| Merges between two tests of a zone | Following them in each picture, which rebuilds every table. The merges of the control state, which expire in an outage of 30 s. | A table of the merges that some zone has not followed yet. |
| Where the leader waits for the evaluation | A further job after the close, which adds a wake-up to every picture. Taking the alarms a picture later, which makes them depend on timing. | In the job that closes the cycle. The result is usually ready by then. |
| The alarm for an omission | A new cause, which c7adeaa cannot decode. An alarm only in `status`, which no officer sees. | The trigger's own cause, with track 0 as `other`. |
| Who catches a panic | The node, which would hide panics from the simulator. | The driver, through a `PanicGuard`. Tests use it to inject failures. |

**Wrong guess:** that the limit of the decoder bounded memory. Most of what it charged was the time of a quadratic scan, which one pass removes.

## Results

With 64 alarm zones and 20 zones with a trigger over 20,000 tracks, real processes of c7adeaa saved 23 pictures in 45 s and had 18 new leaders.
A development build now saved 45 and had none, on a loaded host. That is one run, and the shares of the single changes were not measured.

## Costs

A leader of c7adeaa drops the new tables. If one leads again during an upgrade, episodes start again, and a running one can raise a second alarm.
