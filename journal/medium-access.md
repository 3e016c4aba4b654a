# Medium access with collisions

The design is in [docs/mesh.md](../docs/mesh.md#collisions), and the model in [shared-channel-model.md](shared-channel-model.md).

## Problem

On `csma` the network never formed: after 26 cycles, 93,097 of 119,898 checks found a target missing. A sector of 45 radars sent
ten times the bytes that it needs, mostly hellos of elections, and had a p99 of 10 s. The target is a p99 of 450 ms with every promise.

## Method

Simulated, on a slice of `csma` that is 120 km wide and holds the corridor: 245 radars, 3 roots, seed 11, **one run each**. The runs are
chaotic, so differences under a fifth mean nothing. Trial builds had their constants as variables, and the reports changed between
tables. *Load* is the airtime of all senders in reach over the time. *Arrival* is when 90% and 99% of the heads' bytes had reached a root.

## Where frames are lost

| length of the link, km | to 9 | 9 to 12 | 12 to 20 |
|---|---|---|---|
| lost, at a load of 0.5; 10% are lost without collisions | 15% | 23% | 43 to 51% |

Capture protects a link under 9 km from every hidden sender. A longer one has about two fifths of its receiver's neighbours hidden, and
behaves like ALOHA. Receivers at the rim of the corridor lost 81%. So a neighbourhood delivers at most about 0.3 of its airtime, against
about 0.9 with ideal carrier sense [calculated].

## Random access

Every variant combines the packets for all next hops and all acknowledgements in one broadcast, so a radar's reports to all its heads
share a frame. A frame then holds 1.2 to 1.3 sections. That was not measured by itself.

| cold start, steps in order | formed in cycle | p99, ms | kB a cycle |
|---|---|---|---|
| pauses in proportion to the neighbours, at four settings | 28 or never | 5,900 to 10,000 | 4,800 to 6,500 |
| pauses that follow the heard load, target 0.3 to 0.6 | not in 24 | 10,000 | 1,800 to 3,100 |
| target 0.9 | not in 24 | 3,900 to 10,000 | 5,100 to 7,400 |
| target 0.6, and rate control plans with a quarter of the rate | 17 | 1,904 | 1,725 |

| formed without collisions first, and level 82 to 84 | tracks deferred | kB a cycle |
|---|---|---|
| no collisions at all | 0% | 872 |
| backoff for each link, target 0.3 / 0.45 | 34% / 13% | 1,823 / 1,961 |
| target 0.45 / 0.7, and links over 14 km cost 2.5 times as much | 8% / 4% | 2,183 / 2,192 |
| collisions from cycle 12, not 16; target 0.6 and that cost | 27% | 2,784 |
| the same, with measured losses as the cost, to the power 2 / **1.3** | 38% / 13% | 4,460 / 2,622 |
| no cost of length, target 0.7; with a short backoff and timeout | 47%; 81% | 3,349; 6,445 |

The product gives lost frames 0.56 of the weight, in place of the lower power. A retry budget was not added: a lost report breaks the
chain of residuals, and the backoff and the lifetime already bound the retries. The commit "Pace and combine frames on a channel with
collisions" is the whole random-access design.

## Slots

Most hidden senders of a packet are the later relays of its own route. Slots by hop count need no signalling, and carrier sense shares each.

| cold start, last 7 of 32 or 34 cycles | arrival, ms | retry frames | deferred | violations |
|---|---|---|---|---|
| random access, the best three of 11 settings | 480 to 490 / 740 to 780 | 1,570 to 1,700 | 1 to 10% | 860 to 5,600 |
| 3 slots of 8 ms, target 0.25 in the own slot; two settings | 430 to 460 / 550 to 720 | 900 to 1,020 | 3 to 5% | 820 and 22,000 |
| **3 slots of 10 ms, target 0.32** | 440 / 600 | 855 | 1.3% | 119 |
| 4 slots of 7 ms | 470 / 720 | 811 | 4.7% | 3,100 |
| 3 slots of 6 ms | 480 / 660 | 1,144 | 6.6% | 9,400 |
| 3 slots of 8 ms, link quality from beacons alone | 500 / 780 | 1,119 | 27% | 71,000 |

| 45 radars at 4 Mbit/s, load 0.25, seeds 1 to 4 | mean closing time, ms | retry frames |
|---|---|---|
| random access | 417, 365, 333, 399 | 77 to 107 |
| slots of 20 ms | 481, 385, 553, 524 | 51 to 60 |

So slots cost a light network about 100 ms, and were kept for the crowd. The product's slots there are 17 ms. Choosing by load was not built.
A slot for each node was not built either: about 100 nodes within two hops give each a turn in 110 ms [calculated].

## Wrong guesses

- **That combined frames and a fixed pause would do.** Detours and retries tripled the traffic within one cycle of the first collisions.
- **That slots were useless.** The first trial lacked the backoff and the measured link quality. Routes then took short links, hop counts
  said little about distance, and long links still lost 45%.
- **That the load should be low.** Under 0.45 the corridor's queues outlast the cycle, reports lose their bases, and rows grow.

## What stands in the way of 450 ms

| `csma`, seed 11 | formed in cycle | p50 / p99, ms | promises |
|---|---|---|---|
| simulated, 40 cycles | 20 | 871 / 1,906; closes at 605 to 702 in the last six | four broken; after cycle 23 only by doubles |
| the same with the later rate control | 19 | 905 / 906; closes at 655 to 829 in the last six | four broken, the last in cycle 30 |
| real processes, 50 cycles, 32 cores | 19 | 672 / 963 | four broken |

- **Bytes.** On the slice, heads take in 109 kB and roots 49 kB. Half of the heads' bytes arrive by 260 ms, since the corridor's radars need
  330 ms to deliver 90% of theirs. Without collisions the same traffic closes at 280 ms. A p99 of 450 ms needs about half the corridor's bytes.
- **The cold start** lasts as long as the warm-up. It drives the level over 86, and the halved update rate then makes tracks too old: with the
  level held at 80 to 85, 1% of the tracks were deferred instead of 10%.
- **Wake-ups.** Every neighbour wakes for each broadcast, so real processes use 16.5 cores, against 4.2 on `reference`.

## Clients on radars

With 60 radars, 12 clients on them and a kill of the leader, 3 of 4 seeds have gaps of just over 3 s there, 8 in all; on a `shared` channel
none has. The cause was not traced. Adding a period of the slots to the relays' timeout made it worse: 18 gaps, some without a fault.

## Later: backup hops, and slots only under saturation

All figures are simulated closing times in ms. The *slice* is 120 km of `csma` with the corridor, 244 radars and 3 roots. Runs are chaotic:
on the slice, medians of ten cycles that differ by under 60 ms mean nothing.

### The account

A trace of every frame and packet gave the airtime of the senders within 25 km of the corridor, from the start of a steady cycle to its close.

| ms of airtime: first attempts / needed retries / retries of what had arrived | `shared-channel`, closes at 130 | slice of `csma` at b0aae58e, closes at 728 |
|---|---|---|
| radars' reports | 52 / 15 / 10 | 93 / 55 / 44 |
| heads' reports | 27 / 9 / 14 | 73 / 34 / 34 |
| acknowledgements alone | 17 | 32 |
| deferred rows, clustering, requests, beacons | 15 | 127 |
| all | 159 | 492 |

Half of the corridor's head messages had arrived by 380 ms. The last ones had met four to seven timeouts on one link, of 30 to 60 ms each,
because a retry waited for the receiver's slot and then for its own. Links of 12 to 21 km lost 40% of their frames in spite of the slots: the
hidden senders of a receiver are also those beside the route, which have the sender's slot. Most cycles then closed at the deadline, for a few
tracks that [never came](bugs/picture-waits-for-withheld-rows.md).

### A packet-level model

The model replayed the messages of three traced cycles, at 25 ms of CPU a cycle. With slots it closed at 677. A cross-entropy search of about 17
constants for each design gave:

| | no backup hop | one |
|---|---|---|
| slots | 516 | 422, with slots of 2.6 ms |
| no slots | not searched; 620 to 640 by hand | 430 |

So with a backup hop the slots only batched acknowledgements. Each row below changes the design without slots, which closed at 404:

| change | closes at |
|---|---|
| every link in reach costs the same | 593 |
| each acknowledgement is sent once, not in three frames | 548 |
| no backup hop; one only for retries; two | 529; 489; 451 |
| a backup hop chosen without regard to its distance | 474 |
| pauses that ignore the number of senders | 460 |
| a target ignores the packets that it overhears | 438 |
| copies of retries | collapses on one of three cycles |
| the backup hop repeats an acknowledgement that it has heard (kept) | 400, and 382 against 408 in a second series |
| the target as the first hop, shorter timeouts for retries, other spreads | within 15 |
| 20 µs of overhead for a frame, not 130 | 351 |

The last row is most of the distance to the first prototype's 317, which had no overhead and waited for 99.9% of the tracks.

### In the product

| slice, seed 11, each row adding to the last | median of ten steady cycles |
|---|---|
| b0aae58e | 728 |
| backup hops, overhearing, the cost of length, no slots | 500 to 610 |
| rows are deferred up to level 85, not 75 | 404, against 610 with the same build |
| no wait for withheld rows | 442; it removes closes at the deadline, and this run shows no gain |
| slots at the start and under saturation | 404; seeds 12 and 13: 364 and 410, against 677 and 786 |

| whole scenarios, b0aae58e / now | last ten cycles | last cycle at 900 ms | formed in | accuracy ratio | p99 of the track age |
|---|---|---|---|---|---|
| `csma`, seed 11, 40 cycles | about 723 / 418 | under 20 / 21 | 16 / 16 | 0.805 / 0.839 | 764 / 906 |
| `csma`, fresh seed 31, 45 cycles | 695 / 418 | 27 / 26 | 15 / 15 | 0.826 / 0.865 | 1,897 / 1,905 |
| `shared-narrowband`, fresh seed 31, 45 cycles | 900 / 724 | | 9 / 9 | 0.755 / 0.768 | 905 / 905 |
| `reference`, fresh seed 31, 26 cycles | 76 / 74 | | 3 / 3 | 0.521 / 0.522 | 104 / 128, which is one cycle |

Slices of `shared-narrowband` went from 900 to 514 and to 850. The error on `csma` is 4 to 5% larger. The cause is mostly the
[busy share](#the-busy-share-without-slots). Unlisted sources after cycle 20 rose from 3,371 to 14,296 and
from 12,192 to 20,985 on the two `csma` seeds. On three slices they went from 1,494, 3,746 and 7,310 to 877, 877 and 53,334.

### The busy share without slots

Without slots a node counts all frames in reach, so a half-loaded channel reads busier than before, and sheds more sources. The last column squares
the load over its target in each interval, which still reads 1 at saturation.

| | b0aae58e | linear | squared |
|---|---|---|---|
| 45 radars at 4 Mbit/s, seeds 1 to 3: accuracy ratio | 0.70, 0.66, 0.74 | 0.78, 0.74, 0.77 | 0.71, 0.69, 0.67 |
| p50 of the track age | 287, 290, 519 | 272, 245, 275 | 254, 264, 276 |
| `csma`, seed 31: accuracy ratio; last ten cycles | 0.826; 695 | 0.865; 418 | 0.803; 432 |
| formed in; violations of `exactly_once`; unlisted sources | 15; 732; 12,192 | 15; 977; 20,985 | 12; 36; 22,352 |

### What failed

- **No slots at all.** The slice formed as before, but the whole `csma` in cycle 22, not 16. Under saturation the slots carry 910 ms of airtime a
  second around the corridor. Without them, backup hops took packets whose acknowledgements were only late, and the radars' reports crossed 6.3
  links for 3.5. A target load of 0.7 or 0.8 lost so many beacons that partitions formed.
- **Backup hops for every priority.** The slice formed in cycles 20 and 15, against 10 and 13.
- **Packets that join an acknowledgement at any time.** That bypassed the pauses: one start, with backup hops for every priority, had 1,700 ms of airtime a second, most of it retries.
- **An acknowledgement that names only the packet.** The backup hop of one sender also served the next, which then dropped its copy. A test on
  lossy links lost 1 packet in 300. It now names the previous hop too.
- **Backup hops on `shared-channel`.** The model promised 15 ms. The product took 146 against 122, and its start lasted until cycle 17.
- **Other constants on `shared-channel`**, three seeds of 30 cycles of a slice:

| | mean / slowest tenth |
|---|---|
| unchanged | 129 / 184 |
| new packets yield for 2 waits and at most 10 frames, not 4 and 30 | 130 / 178 |
| timeouts of 1.6 waits, not 2.8, and acknowledgements held half as long | 134 / 189 |
| both, and copies of packets under 150 bytes | 129 / 180 |

### What stands in the way

- **The p99 of `csma` is its start.** Until cycle 11 the corridor is 98% busy, and its radars introduce targets at their least rate. In cycles
  5 and 6 of b0aae58e, clustering messages, the zone relay and control frames took 270 of its 910 ms, and packets of earlier cycles 120. Cycles close at 900 ms until
  about 21 to 26, and reach the steady state 5 to 15 later. Fewer changes of the tables during a backlog are the next thing to try.
- **A steady cycle of `csma`** closes at 370 to 500 against a limit of 47. The model stays near 400 under every change of its constants. Radars'
  reports alone take 200 ms of the corridor's airtime in 380 frames, and half of that is the overhead of frames.
- **`shared-channel`** closes at 125, and its slowest two cycles of 50 at 175 and 191 (seed 21). The corridor's heads flush at 30 to 65 ms, and four hops
  take 45 to 60 more. Each slow cycle had two or three timeouts of 30 to 50 ms, or a radar message that yielded for 60 to 130 ms.
