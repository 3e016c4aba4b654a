# Distribution of pictures to radars

## The problem

Each radar with a client pulled its own unicast copy. With 120 radars and 20,000 targets, 30 whole-picture clients got no
global picture for 97 s: all their keyframes expired and restarted together. With a client on each of 60 radars at 2 Mbit/s,
a cut of 12 s gave 22,725 violations of `partial_label`.

The result is in [the manual](../docs/distribution.md). All figures here are simulated on a shared channel, and are single runs
unless seeds are named. **Strip** is 70 km by 150 km of `afloat`: one root, 140 radars, 8,500 targets with the corridor, 133 boxes
and 7 whole-picture clients.

## Three ways to relay

Strip, seeds 21 / 22 / 23, cycles 18 to 32. The first two rows share the tree and the requests. Commit 8ca95eaf has the others.

| relaying | afloat p99, ms | kB on air a cycle | ashore p99, ms |
|---|---|---|---|
| **broadcast, repairs on request** | 460 / 599 / 468 | 1,458 / 1,477 / 1,403 | 172 / 258 / 208 |
| the same with 15% Reed-Solomon parity (`reed-solomon-simd`, blocks of 16 frames) | 455 / 659 / 489 | 1,484 / 1,533 / 1,474 | 159 / 214 / 233 |
| the same with 35% parity | 523 / 608 / 482 | 1,516 / 1,585 / 1,433 | 176 / 215 / 165 |
| an acknowledged unicast to each child | over 10,000 for most clients | 3,457 / 3,574 / 4,170 | 193 / 1,900 / 1,331 |

Parity adds 6% to 19% to the bytes of the pictures, and gains no time. A node hears about three relays send the same bytes, which already repairs
most losses. And parity cannot replace requests, since 3% of the links are out for 2 s at any time. Unicast sends the corridor's tiles to each
of 45 neighbours. The routed mode remains for the backbone, and for a node that no neighbour answers.

## No mixed views

A view of tiles from several cycles would need a new answer format, and a rule for a track that is in two tiles or in none. Instead a radar follows several
areas, each at its own pace, and every answer stays one saved cycle. The cost: a wide view on a slow channel is late as a whole.

## What each change gained

| change | before | after |
|---|---|---|
| Catch up through the shared deltas and the keyframes of round cycles. The first version fetched the newest keyframe and then one long delta | Strip never settled: 2.4 MB a cycle, p50 over 10 s | 1.0 MB, p50 403 ms. Measured together with tile sets in requests, which took those from 400 to about 100 kB a cycle |
| Choose the parent by the share of its bytes. The first version preferred any neighbour that sent the tiles, which the present parent always does | Strip: 50 relays, 850 kB | 28 relays, 540 kB |
| A list of radars in each block of a tile | first delta of `afloat`: 536 kB | 386 kB; changes to the start of the tracks came in between |
| A distant view that is 2 s behind skips to a round cycle | `afloat`: the whole-picture clients are in step at about 16 s | at about 14 s |
| The radar with the largest area is preferred as partition root, and one minimum share serves all areas | 60 clients at 2 Mbit/s, seed 2: 11,465 violations | 0; seeds 3 to 5: 0, 10,254 and 5,108 |
| A forming partition's pictures stay off the radio | seeds 4 and 5: 10,254 and 5,108 | 4,870 and 185 |
| A root that starts from a box asks for the other labels at once | seeds 4 to 6: 5,148, 3,351 and 200 | 1,847, 1,668 and 130, and every radar is watching |

No gain, on three seeds of that partition: keeping the tree across scopes, a minimum share of 25%, a pause of at most 350 ms, and a stronger common
ranking of neighbours. Twice the weight of the bytes gave the same number of relays and a worse start.

## Wrong guesses

- **The newest keyframe is the fastest way to join.** Each second of joiners then had its own keyframe and its own long delta, and no bytes were shared.
- **Pictures may count as load.** They then throttled themselves, and would have shed the tracks' second sources.
- **More pictures are always better.** A push reaches a node over a one-way link, or from a neighbour's cache. Such a global picture hid the partial one of its
  cycle (`late_global_picture`: 8 of 16 seeds, then 1 of 24). A pull had proven both directions by itself.
- **The mesh knows which frames pass.** It learns that from acknowledgements. Behind a radio that drops long frames, only the receiver can notice.

## What was left

[The second design](afloat-tree-and-catching-up.md) starts from these figures.

| `afloat`, seed 7301, commit fac58198 | afloat p50 / p99, ms | ashore p99, ms | pictures, MB a cycle | violations |
|---|---|---|---|---|
| simulated, 32 s | 710 / over 10,000 | 490; `shared-channel`, 50 s: 427 | 7.2 | 174 `picture_gap` that begin at 10 s, 143 `source_unlisted` in cycles 10 and 11, 1 `id_moved` |
| a tenth of the clients, 32 s | 736 / 7,560 | 567 | 2.8 | 4 `picture_gap`, 1 `id_moved` |
| real processes on 32 cores, saturated, 50 s | 919 / over 10,000 | 1,033; `shared-channel`, 25 s: 787 | 6.9 | 204 `picture_gap` up to cycle 44, 1 `picture_late`, and 20 others up to cycle 12 |
| simulated at 2 Mbit/s, 35 s | over 10,000 | over 10,000 | 1.2 | no client gets a picture in time, and the picture ashore does not form |

The largest radar took 80 MB, against 62 MB on `shared-channel`.

A cold start on `afloat` is bound by the channel. The first three deltas are 575 kB, about 58 relays carry the whole picture, and the channel is full
from the picture to the end of each cycle. A tree of 40 relays is conceivable for 30 such clients, but a node sees the costs of one hop only.
