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
