# Marks, zones and alarms

## The problem

An officer could not name or watch a track, or be told of an entry. These had to be saved on a majority, follow
merges, show in replay and survive failover, without adding to the track age.

The options in the first three tables were weighed by reasoning; only the kept ones were built.

## Where the annotations live

| option | verdict |
|---|---|
| Log entries of their own, and a list in the checkpoint | A second write path. A replay needs the state at a cycle, so a second index. A radar needs a second transfer, and the console a second failover. |
| An optional section of the picture (kept) | The log, the archive, the refill, backup, retention, the radio pull, the stream and the replay needed no change. Every checkpoint and keyframe repeats them, also for a small `bbox`. |

Successive pictures share each table until it changes, so an unchanged one costs a pointer comparison and 2 bytes.
Records are in postcard. JSON would have spared the console its decoder, but a vertex takes 8 bytes and not 30.

## Where alarms are computed

| option | verdict |
|---|---|
| In each console | Consoles disagree, and one that is closed misses the entry. |
| On the leader, before the proposal | The alarm is in the picture of its cause, but the 6 to 180 ms of the evaluation are track age. |
| On each replica after the publication, in its memory | A replica that restarts must replay the archive to know who is inside, and an acknowledgement has nothing saved to refer to. |
| After the publication, saved with the next picture (kept) | One second later. The picture lists the occupants, so the evaluation needs no older picture, which a replica that starts from a checkpoint lacks. |

The evaluation is a `OnceLock` that a worker fills. The next picture takes its value, or computes it if no worker
has. So there is no reply to route, and the simulator runs the same code. Followers evaluate too, so that a
takeover does not pay for it.

The base is the last picture in the log, not `previous_cycle`. A merge that restarts while a proposal is in flight
continues from the saved picture, and would have dropped the edits of that proposal. Reading that path also showed
that an edit in a refused proposal could be confirmed by another picture of the same cycle; its outcome is now
discarded.

A partial picture first had only the annotations that its root knew. The simulation then showed a replica that had
just restarted serving the picture of a radar's partition, without a single zone. A node now puts in its own if
they are newer.

Marks follow merges before the proposal, because an ended track's last position is only in the previous picture.
Saving the position of each watched track in every picture would have cost bytes in each cycle instead.

## What counts as an entry

| question | options | kept |
|---|---|---|
| Noise on the border | a time outside, or a distance | The distance: one bit for each track and zone, and no timer. One word for each track bounds the state by the picture, and gives the limit of 64 alarm zones. |
| A jet and a narrow zone | the position, or the path | The path from the velocity, which needs no older picture. |
| Stale tracks | raise, or wait | Wait. A partition would send every dead-reckoned track through the zones. |
| A new zone | raise for all inside, or none | None: 500 alarms for the harbour would hide the first real one. |
| Two edits at once | a revision of the mark, or the expected values | The values. Different fields combine, and a repeat is idempotent without saved request IDs. A zone has a revision, because its value is large. |

## Cost

`annotation_cost`, 20,000 tracks, medians of 200 cycles, thread time on a host with a load of 40:

| annotations | evaluation | continuation | encoding | decoding |
|---|---|---|---|---|
| none | 6 µs | 5 µs | 11 µs | 11 µs |
| 50 marks, 10 zones | 6.3 ms | 23 µs | 35 µs | 42 µs |
| 1,000 marks, 64 zones of 100 vertices | 22 ms | 275 µs | 125 µs | 180 µs |
| the same, each over half the sector | 180 ms | 241 µs | 426 µs | 582 µs |

An index of the edges would speed up the last row. It is off the critical path, so there is none. The track age of
real processes was not measured with annotations.

## The console

Headless Chromium without a GPU, 20,000 tracks, a drag of 5 s, on a busy host; one run each. Frames a second, and
the main thread's time for each:

| annotations | first version | kept |
|---|---|---|
| none | 56, 10 ms | 56, 12 ms |
| 50 marks, 10 zones, about 400 open alarms | 40, 18 ms | 46, 17 ms |
| 1,000 marks, 86 zones, 3,000 open alarms | 6, 136 ms | 42, 19 ms |

The first version stroked every ring, mark and zone in each frame, and the rings covered the picture. Now the
newest 40 alarms in view have rings, over 100 marks shrink to dots, and zones are on the sliding background. These
were not measured one by one.

Found in the browser:

- The second half of a double click grabbed the corner that the first had added, so it left a corner and did not zoom.
- On an upright tablet, the watch list and the track's panel left a strip of 190 pixels. They now share one column there.
- The counts of hidden and masked tracks wrapped the toolbar when they appeared, which moved the chart. They are now on the chart.

Newest first is the usual order of alarms, but each new one moves the button under the officer's finger. So new
rows are added at the end, and an acknowledged row stays for 30 s, and for as long as the pointer is on the list.

## The steps

The annotations of a picture are those of its predecessor in the log, after three steps:

| step | when | depends on |
|---|---|---|
| Evaluation: entries, stale tracks, the limits of alarms | 100 ms after the predecessor is saved, on the `codec` thread of every replica | the predecessor alone, which lists the **occupants** of the zones, and the tracks whose path has entered one |
| Continuation: marks follow merges and ends, and each track's path is tested against the alarm zones | on the leader, before it proposes the picture | the two pictures |
| Edits, at most 128 | the same, by the [write path of the roster](roster.md#the-write-path) | |

An alarm exists once the picture with it is saved. If the leader fails before that, its successor has computed the same alarm from the same saved picture.

Median processor time for a picture of 20,000 tracks, from `cargo run -p trackmesh-sim --example annotation_cost` on a busy host. No alarm is acknowledged. Only the second column of times lies on the way to the client.

| annotations | evaluation | continuation, encoding and one decoding | delta | keyframe |
|---|---|---|---|---|
| none | 0 | 0.03 ms | 0 | 0 |
| 50 marks, 10 zones of 8 vertices | 4 ms | 6 ms | 0.17 kB | 25 kB |
| 1,000 marks, 64 zones of 100 vertices | 13 ms | 14 ms | 1.3 kB | 280 kB |
| the same, each zone over half the sector | 107 ms | 191 ms | 34 kB | 470 kB |
