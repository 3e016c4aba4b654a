# Alerts as triggers of zones

## The problem

Zones reported only entries. An officer needs one alarm for a near collision, a meeting, a vessel that circles, stays, goes dark
or lies about its position, and for a listed MMSI, and another system needs every alarm.

## Decisions

Only the kept options were built.

| question | rejected | kept |
|---|---|---|
| Where a rule lives | A setting of the sector, on by default: a lane of 3,500 ships would raise alarms without end, and every network would pay for it. | In a zone, which already has an area, a filter, a limit of alarms, an editor and an audit record. Without such a zone nothing runs. |
| The state of an episode | In memory: a new leader would raise it again, or wait another 30 minutes. In the annotations: every client and radio would get it. | A table of the root state, which the [evaluation](marks-and-zones.md#where-alarms-are-computed) reads and writes. It holds start times and no counters, so most records do not change. |
| Pairs | A sweep along one axis, which a lane across that axis defeats. | A grid over the swept boxes, with a limit of comparisons, because the next picture waits for a late evaluation. |
| The webhook | In the leader: a slow server and its retries would need replicated state, and each root a route out. | A client that keeps its position in a file, and reads what it has missed from the archive, with a step that doubles while the revision is unchanged. |

## The Solent recording

`cargo run -p trackmesh-sim --example alert_rates SCENARIO` replays 5,060 s of the AIS recording in Dstl's Stone Soup repository (91 vessels, MIT licence), with
four simulated shore radars, a simulated transponder on each vessel, and one zone of each kind over everything. This is one seed.

| how a track counts as moving | closest approach | rendezvous | false position | going dark | loitering | an hour |
|---|---|---|---|---|---|---|
| a speed of 1 m/s | 3 | 1 | 2 | 1 | 52 | 42 |
| a displacement of 100 m (kept) | 3 | 1 | 2 | 0 | 0 | 4.3 |

**Wrong guess:** that a moored ship's speed stays below 1 m/s. The radars' noise exceeded that once in every 2 minutes.

Dwell time is not in the sum. Over the whole Solent it reports the 76 tracks that stayed for 30 minutes, moored ships included, so it suits only
a zone in which nothing should stay. No alarm was compared with what the vessels did.

## Cost

`annotation_cost`, 20,000 tracks and six such zones, on a busy host: a median of 11 ms for the evaluation, and 0.15 ms on the way to the client.
That omits the encoding of the episodes. The track age of real processes and 100,000 tracks were not measured.
