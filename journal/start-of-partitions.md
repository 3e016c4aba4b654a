# The start of a large partition

Figures are simulated, on a shared channel unless stated. "Before" is 1c721082.

## The problem

A radar serves its own picture about 2 s after a cut, and the next one 4 cycles later. By then the partition is judged, so its picture has about 6 s
to reach every client. A trace of each frame showed no single cause: the channel was full from the cut until 9 s after it.

| 60 radars at 2 Mbit/s, which carries 250 kB/s around a node | kB on air |
|---|---|
| retries and copies for the lost roots, in the first 2 s | 350 |
| unicast hellos of the election, in 0.4 s | 150 |
| requests with source logs and labels, before relaying | 95 |
| keyframes of 35 kB, from a root among the tracks, or from one at the edge | 290, or 470 |
| a delta of 7.5 kB, over a settled tree or a new one | 60 to 110, or 180 |

## Results

`small` at 2 Mbit/s with a client on each radar. The roots are cut off at a time between 16 and 20 s that follows from the seed. Seeds 9 to 18 were run only at the end.

| clients | seeds that break `partial_label`, of 10 | s until half, 90% and all have the partition's picture, mean | worst seed, own pictures after 5 s |
|---|---|---|---|
| 60 boxes, before | 2 | 5.3, 5.9, 6.3 | 15 |
| after | 0 | 4.9, 5.1, 5.4 | 2 |
| 57 boxes and 3 whole pictures, before | 2 | 4.4, 4.8, 5.7 | 7 |
| after | 0 | 3.9, 4.1, 4.7 | 1 |
| 60 whole pictures, before | 2 | 4.8, 5.6, 6.0 | 33 |
| after | 0 | 3.9, 4.0, 4.5 | 0 |

One of the 30 runs had a `picture_gap` in the cold start afterwards, and none before. Of the seeds 1 to 8, on which the changes were chosen, 2 with boxes and 1 with both kinds still fail, each at one client.

| one run each | before | after |
|---|---|---|
| the first fault of `blackout`, separate channels, seed 880038 | holds | not run again |
| all roots die under `reference`, separate channels, seed 1 | 5 `source_unlisted` | 1,850, all of radars with 5,000 tracks, in the first two judged cycles. Two builds in between had 3,662 and 476 |
| 240 radars of `afloat` are cut off | seed 9001 holds | seed 9002, with a cut at 15.4 s, holds |
| all roots die under `afloat`, seed 9001 | Half way, before the budget changed: no radar serves a picture of the partition from 5 s to 14 s after the cut | Most radars serve one in each cycle from 5.5 s on, 1 to 2.8 s old. Up to 140 in a cycle still serve their own |
| the cold start of `afloat`, seed 11, with and without the new budget | 3 gaps, up to 3.5 s; p99 2,528 ms | none; 890 ms |
| the same, other seeds | 9001: 8 gaps, up to 3.3 s | 9001: none. 9002: 7 gaps of up to 3.5 s. 7301: 49 of up to 3.7 s, and one radar is not watching at 10 s |

## The changes

The times are until 90% of the clients have the picture, on the seeds 1 to 8. The two changes of the first row were measured together.

| change | gain |
|---|---|
| An unsettled node answers no hello by unicast, since it repeats its broadcast. A radar ranks by the picture that it holds, not by the area that it asks for: a new client had made a radar at the edge the root | Boxes: 7.2 to 5.4 s |
| The regular request waits while a page is under way. It had repeated that page, and halved the next ones. The demand for all labels goes ahead of tracks | Boxes: 5.4 to 5.2 s. Among 600 radars, 270,000 log events instead of 350,000 |
| Pictures may use 80% of the time after the arrival of one. Frames that wait behind pictures count as load, so a backlog had cut its own budget to 20% | Whole pictures: 4.7 to 3.8 s, and the rows of `afloat` above |
| Nodes keep the global picture before the last. A cut during a picture had left 32 clients one cycle ahead of their root, and they took keyframes. The last page of an upload goes ahead of tracks | Both kinds: 4.3 to 3.8 s |

A radar with a client of the whole picture keeps one more copy of its tracks. The memory was not measured.

## What failed

| attempt | result |
|---|---|
| A minimum share of 60% in any partition | Boxes: 7.2 to 6.7 s, and the same seeds fail. The root was in the wrong place |
| A stronger common ranking of parents, less hysteresis, or twice the weight of the bytes | Within the noise, or worse for boxes |
| No picture before the third cycle on a full channel | No gain |
| The first picture as soon as 90% of the heard radars are watching | Half of the boxes have it 0.6 s sooner, but 22 late own pictures against 1: the keyframes delay the last uploads |

## Wrong guesses

- **The election picks a poor root by chance.** It picked the highest rank. The recording client of a partition had raised it.
- **The tree is the cause.** A new tree does send each byte 22 times, against 10 to 14, but no rule made it settle sooner.

## What stands in the way

- **600 crews and one root.** A delta takes 64 ms. With 4.2 relays in reach and 30% of repairs that is 35% of a channel, beside about 22% for the tracks. So the steady state fits, and the failure is no limit of physics.
  The first picture leaves 4.5 s after the cut, and the busiest channel is 105% full while the clients take every delta since. One chain of longer deltas for each subtree would halve that.
- **A radar with 5,000 tracks** needs 7 round trips for its log and labels, at 0.3 to 0.9 s each beside a full root. One lost reply costs 1.3 s. Pages in a window would need one.
- **Two areas on one node.** The own picture is due only if every area is late, so a slow keyframe beside a flowing box leaves that client without a picture.
- **`afloat` with the faults of `failures`** was not run again: each simulated minute takes 10 minutes of a core.
- **A deposed leader's partial picture** still hides the global one of its cycle. The client must take partial pictures after 2 s, with their own cycles, and cycles must increase. Any fix gives up one of the three.
- **After a long jam** the radars have formed partitions of their own, and join only when their estimates of the links have recovered. The scenario of `search --seed 9100005` fails on 10 of 12 seeds before these changes, and on 11 after.
