# The tree and the catching up of 600 crews

## The problem

On `afloat` the p99 was over 10 s, with about 200 gaps. [The first design](picture-distribution.md) has the comparison of broadcast, erasure
code and acknowledged relaying. Its result stands: repairs are 10% to 17% of the bytes, which is what the parity would cost.

Figures are single simulated runs on a shared channel unless stated. On seed 7301 the tracks alone fill the corridor's channel until cycle 9, and on
seed 7302 until cycle 4. `cargo run -p trackmesh-verify --example afloat_phases RUN_DIRECTORY` prints the tables' figures for each cycle.

## The limit

| object, 20,000 tracks and 162,000 sources | kB |
|---|---|
| delta over 1, 2, 4, 8 cycles | 75, 85, 99, 121 |
| keyframe | 450 |
| first keyframe of a cold start (cycle 2), and the delta from it to cycle 8 | 356, 218 |

A delta is 64 ms of air with its headers, and 71 ms with the repairs of a 10% loss. A relay in a chain shares its channel with at least two others, so the whole picture
takes **213 ms and 6 ms a hop, about 260 ms, and 21% of the busiest channel**. With the branches of 30 clients, the best trees of the model below hear 4.2 relays on
their worst hop: 300 ms and 30%.

A relay has about 700 ms of a cycle at a quarter of the rate, 210 kB, of which near areas take up to 45. So joining takes at least **3.5 s of a free channel**
for a keyframe and one long delta. In the cold start of seed 7301 the corridor's relay could send only 35 to 90 kB a cycle until cycle 9, so its limit is about 12.5 s.

## Where the time goes

Times until half, 90% and all of the crews had the picture.

| phase | seed | commit | box | whole picture |
|---|---|---|---|---|
| join: the empty picture of cycle 0, ms | 7301 | 720449a9 | 485, 515, 550 | 489, 507, 522 |
| first picture with tracks, s of the run | 7301 | 720449a9 | 9.6, 16.8, 17.5 | 17.7, over 34, over 34 |
| | 7301 | 0af578a7 | 4.6, 13.5, 13.9 | 11.2, 22.9, 23.7 |
| | 7302 | 72841d2a | 3.9, 9.3, 10.6 | 10.6, 12.6, 13.7 |
| the same after all 600 rejoin, s after the healing | 7302 | 0af578a7 | 5.5, 7.5, 10.6 | 10.4, 12.9, 14.9 |
| steady state, a typical cycle, ms | 7301 | 720449a9 | 400, 590, 880 | 680, none, none |
| | 7302 | 72841d2a | 330, 530, 950 | 600, 730, 1,250 |

- **Join** waits only for the picture ashore, at 424 ms.
- **First picture.** The last crews are those behind the corridor. They wait for the tracks, then for the near areas, which are 55% of the picture there, and then take the corridor's tiles again under other names.
- **Steady state.** Of 600 ms, 180 are the picture ashore, about 330 the stream at a quarter of the radio's rate, and about 90 the last repairs. That is 1.6 times the limit. The last ones lost their link to an outage.

## What each change gained

The first row was not measured part by part.

| change | before | after |
|---|---|---|
| Relays broadcast a status, and parents are chosen three times a second, also with a backlog. A view that is behind takes long deltas | 7301: 227 gaps; a tenth of the whole-picture clients never in step; 6.3 MB and about 100% of the busiest channel at cycle 30 | 124 gaps; all in step at cycle 23, then 4.9 MB and 34% |
| Numbered broadcasts; deltas of 2 and 4 cycles; twice the spare share | a child stayed on a link that doubled its parent's bytes | 128 gaps; 90% of the boxes in step 3 s sooner |
| Only multiples of 4 | | 132 gaps, no gain: one view that takes single deltas imposes them on its whole path |
| A view drops single deltas once a round cycle replaces them, and waits for the next round cycle after a slow jump | last box at 21.6 s | 13.9 s; 121 gaps |
| A hop costs 3 instead of 1.35 for the whole picture (sensors of 6 km, no corridor) | p99 666 ms, 4.57 MB | 630 ms, 4.41 MB |

The rejoin showed that a view used a base from before the partition, which the root answers with a keyframe that nobody shares. That is fixed in 83033c60, and was not measured again.

## What failed

| attempt | result |
|---|---|
| Costs along the whole path (a model on a geometric graph, 3 layouts) | 41 to 43 pictures on air against 46 for the rule of one hop, and the same 4.2 relays on the worst hop. The real tree had over 60 because it froze before it had converged |
| Hop counts instead of route costs | p99 714 and 690 ms against 666 and 630 |
| An entropy coder for tiles (computed on a saved picture, not built) | 61 kB of columns against 64. The entropy over all tiles is 52 kB, but it lies in the lattice of the reports' quantization, which a tile of 100 tracks cannot learn |
| 4% instead of 20% of a channel that is 95% busy (af1210e7) | The same run at 10 Mbit/s, and the same 1.0 MB at 2 Mbit/s. Presumably the measured share stays below that, since senders pause |

## Wrong guesses

- **Any deltas between round cycles are shared.** Views reach a round cycle at different times. The corridor's relay carried five versions of the same tiles.
- **A fetch whose picture is kept can wait.** Its keyframe was older and gone, and a client in a partition waited 10 s.

## Faults and a slow channel

| run, seed 7302 | result |
|---|---|
| The faults of `failures` within 80 s, overlapping (0af578a7) | No saved cycle, ID or global view is wrong, and the p99 ashore is 386 ms. 67 gaps, up to 19 s for a whole picture. The partitions of 78 and 240 radars give incomplete pictures 6 to 10 s after their cuts |
| All roots cut off for 15 s (0af578a7) | The partition of 600 radars has one radio for all reports, and its pictures stay incomplete |
| 2 Mbit/s, 35 s (before 72841d2a) | No crew gets a picture with tracks. Boxes alone would need half of the channel, and the tracks take 120% to 170%. Pictures still take 1.0 MB and 20% to 38%, so sources are unlisted until cycle 22, against 12 without crews |

## What stands in the way

- A relay should choose one chain of deltas for its whole subtree. On seed 7301 the corridor's relay sent 1.9 MB until its last client was in step, and one chain is about 0.8 MB.
- At 2 Mbit/s a view that cannot catch up should ask for nothing. The spare share does not tell a lasting overload from a cold start, in which the crews need their 20%.
- A head alone takes over 64 MB in the cold start, and the whole picture adds about 30 MB.

## Real processes

Commit 68d855b9, 32 cores, saturated, one run each with the shipped seed.

| `trackmesh up` | afloat p50 / p99, ms | ashore p99, ms | pictures, MB a cycle | largest radar, MB | violations |
|---|---|---|---|---|---|
| `afloat`, 120 s | 636 / 1,954 | 379 | 4.9 | 103 | 14 gaps, from 12 s to 17 s |
| a tenth of the clients, 35 s | 513 / 695 | 421 | 1.6 | 76 | none |
| `shared-channel`, 45 s | | 270 | | 71 | none |

Radars of the whole picture take 58 to 70 MB, heads 40 to 71, and radars that were both 94 to 97 or more. The radio's emulation and the pictures take 12 further cores.
`rejoin` holds on 42 of the seeds 52001 to 52050, against 37 on 720449a9. Three of the failures are partial pictures for one cycle, against two.

## A faster join hid a partial picture

A client starts on a radar that was cut off 3 cycles earlier. The radar now got two global pictures in a row, and the second hid the partial picture of its cycle.
So during a client's first 2 s, each global picture needs a sink that is confirmed in its cycle. Of the seeds 21829 to 21840 of `late_global_picture`, 1 failed on 720449a9, 5 before
this rule and 3 with it. [Those three had another cause](afloat-faults.md#a-global-sink-that-is-already-lost).

## The rules of the tree

| step | rule |
|---|---|
| subscription | A node tells its parent the tiles that it and its descendants take. That lasts 3.5 s, and is renewed each second |
| push | The parent broadcasts each delta once, as its bytes arrive. Every node also keeps what it overhears, for 13 s |
| repair | A node requests missing bytes when its parent falls silent, and periodically in a long transfer. The parent answers from its cache, or requests them in turn |
| status | A relay broadcasts its ancestors and what its children take, each second and on a change. A child that misses it tests the link |
| choice of the parent | About three times a second: by the measured loss, the depth, and the node's share of the neighbour's broadcasts |
| failure | After three unanswered requests the node takes another parent. If none answers, it uses routed messages for 3 s, as on the backbone. A partial picture that is 0.8 s overdue on a quiet channel is requested from the partition root |
| long frames | After a repeated request and 10 s without a full frame, a node asks for shorter ones |

Pictures leave after all other packets. They pause from 15 ms before a cycle until its picture is out or the local tracks have passed,
at most 650 ms. The relays that hear each other share 20% of the channel plus twice its [spare share](../docs/mesh.md#channel-load).
A new partition root holds its pictures back for up to 3 cycles, while their sources grow by over a tenth a cycle.

A node that elects a partition root serves no global picture that it still overhears. After a gap or for a new client, it serves one only if it was joined
to the roots both ways in that cycle.

## Pictures competed with late tracks

In a cold start, and always at 2 Mbit/s, the root closes at 900 ms, but the pause ended at 650. It now lasts until a global picture is out, where the channel is that busy.

| `afloat`, 19 s, seeds 9001 to 9004 | before | after |
|---|---|---|
| gaps | 46, 5, 4, 22 | 8, 14, 0, 8 |
| the end of the first listed gap, s | 13.5, 13.2, 13.5, 13.6 | 14.7, 16.6, none, 13.5 |
| p99 ashore, ms | 304, 281, 281, 297 | 246, 302, 259, 250 |

Three further variants lost, each in one run. The commit "Try three variants of catching up" has them.

| variant | result |
|---|---|
| One delta to the newest cycle, instead of up to three single ones | Seed 9001: half of the whole-picture clients have tracks 3 s sooner, and the last is in step 0.1 s later. 47 gaps against 46 |
| No minimum share while the root states a backlog, or arrivals after 800 ms | At 10 Mbit/s it states neither. At 2 Mbit/s pictures still take 1.0 MB, from the spare share |
| A view whose delta cannot arrive within 2.8 s asks for nothing (with the longer pause) | 2 Mbit/s: 0.92 MB against 1.05, and still no crew has a picture |

At 2 Mbit/s the tracks alone take over 100% of the busiest channel, and completed fetches are 11 to 16 s old. Without crews, the same seed has the same p99 ashore of 1.9 s,
and unlisted sources until cycle 25 against 27.
