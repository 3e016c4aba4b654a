# Balancing inside zones, not along one curve

## Problem

No head may carry over 1.5 mean loads 10 cycles after any change, with no planner, and with a corridor
that is a thousand times denser than the open sea. The starting design puts all heads on one Hilbert
curve, and lets a head that is out of band re-cut a window of adjacent ranges.

## Options

The first three were rejected on paper and not built.

| option | why not |
|---|---|
| One curve over the whole world | It leaves a sector and re-enters it far away. I estimated that about 7 of 48 ranges in `reference` would be two pieces over 40 km apart, and the picture waits for the slowest head. A grid fitted to the sector needs the sector's extent, and fails in the same way on thin and split geographies. |
| Weighted Voronoi cells, each head adjusting its weight | Compact regions, but load diffuses one neighbour a round, and cells of 2 km² next to cells of 1,600 km² are ill-conditioned. Nothing bounds it to 10 cycles. |
| k-d cuts inside a window | The first cuts pass through the corridor, which gives slabs 1 km wide and 80 km long. |
| **Zones: unweighted Voronoi cells, each with its own fitted curve** | Chosen. |

The observation behind zones: they need not be balanced against each other. A zone with the load of
three heads or more can take a whole number of heads that are each near the mean. So there is no
diffusion and no conflict between overlapping windows, and one step corrects any disturbance.

The cost is a standing coordinator in each zone, where the starting design has a proposer for each
window. It is a head, sees only its zone, is off the data path, and any head can replace it. In a
network of about 60 radars or fewer there is one zone, so one head cuts all ranges.

## What each change gained

Simulated, `reference` seed 1, unless stated. Other parts of the system changed between these runs, so
only the figures about heads are comparable from row to row.

| change | before | after |
|---|---|---|
| Follow the network's mean load only as far as 6 cycles of totals agree | heads swung 51, 67, 54, 63; `head_change_share` 0.020; worst ratio 1.41 | 51 heads throughout; 0.000; 1.18 |
| Survey a new zone before it takes tracks | 9 to 11 heads in cycles 2 and 3, ratio 6.3; `formation_cycles` 11; 1,578 `exactly_once` violations | 46 heads in cycle 2, ratio 1.66; 3; 22 (in a run of 20 cycles against 60, but the cold start caused nearly all) |
| A score never falls during the first second | no radar near the corridor saw itself as top scorer, and its zone started a cycle late: ratio 1.66 in cycle 2 | 1.14 in cycle 2 |
| Apply an urgent cut in the next cycle, not the one after | `sudden-crowd`: ratio 7.8, 7.9, 7.8, 1.1 | 7.8, 3.2, 1.8, 1.05 |
| Send each load report twice, and let an old one stand in only if the ranges are much the same | in the model with 3% message loss, 300 radars in one clump: single cycles at 1.7 to 1.85 | none above 1.2 after the first cut |

## Wrong guesses

- **The mean head load looked like a harmless input.** The head count in the totals lags by four
  cycles. A zone that overshot during the cold start lowered the mean, every zone recruited, and the
  count swung.
- **Late tracks were added to the next cycle's load,** so that a congested zone would not seem light.
  After a handover two heads then counted them: 127,000 measured where there were 96,000. They now
  count only at the head that still owns them.
- **Rival founders withdrew for any higher scorer.** Chains of withdrawals left one zone for 270
  radars. Each founder now computes the greedy independent set of the zones that it hears.
- **A light zone always ended.** On a 600 km line with one hotspot that gave a zone 30 hops long, whose
  tables arrived too late. No zone now gives way to one over 12 hops away.
- **Two zones could not end in favour of each other,** because both compare advertised loads. Over a
  weak link one of them had a stale view, and both did. A zone now takes back its end if it has no heir.

## Scale

5,000 radars and 160,000 targets at the density of `reference`, 50 Mbit/s, 22 cycles simulated: 41
zones, 413 heads, worst ratio 1.17, no head change after cycle 6. Control traffic was 835 bytes a node
and cycle, against 720 in `reference`.

## Later changes

Zones that meet, jammed coordinators, and cuts on incomplete reports are in
[clustering-stuck-reports.md](clustering-stuck-reports.md), with the fault-search figures that led to them.

## The rules

Each coordinator **posts** its load and its record to the sink. A radar that stops hearing a zone subscribes to those posts, and messages for a coordinator over a weak route also
take the relay. So a zone that spans a weak link keeps one coordinator. Without a list, a zone keeps its head count for 3 cycles, and then follows the nominal load.

Each radar schedules its own changes: a zone that starts, ends or comes into
reach, the other side of its zone, and the departure of its group. In the two cycles before one, it sends a **transfer** to each
coordinator concerned: the cycle, and samples of the tracks that it adds and removes. Both coordinators cut for that cycle.
Heads report their load by the current borders, and a head that leaves a zone resigns from it.

| time | what happens |
|---|---|
| 0.5 s | Radars have exchanged scores. The top scorer of each neighbourhood founds a zone, and withdraws if a higher scorer has founded one nearby. |
| cycle 1 | The **survey**: radars send the founder samples of their tracks, and no tracks. Zones that turn out too light withdraw, and the others cut their first table. |
| cycle 2 | Tracks go to heads of about equal load. |

The **nominal load** is the tracks of 12 average radars, or of up to 17 where tracks are few. A network
of under 24 radars has one head, which in a partition is the partition root if that is a radar. Any other has at least two.
The **apportionment** minimizes the ratio of the largest head load to the **mean load**, plus 0.8 for each factor of e between the head count and the nominal one.
It avoids ratios over 1.2, and under 0.8 of the nominal count. The present counts stay up to a ratio of 1.3, unless others gain over 0.1 to 0.3.

| condition | action |
|---|---|
| A range would exceed 1.18 mean loads and its zone's mean by 5%, or its zone's mean by 30% | The zone's boundaries move. No head changes. |
| A zone's load falls by over 13%, or rises by 15% to 60%, from one cycle to the next | Nothing changes unless the next cycle confirms it, or radars have announced it. |
| A range exceeds its zone's mean by 50% | The new table applies in the next cycle, or in that of a pending transfer. |
| A zone is new, or its heads carry under 0.6 or over 1.5 mean loads | The new table applies in the next cycle. For 4 cycles its heads are chosen from scratch. |
| A zone has under 1.5 nominal loads for 3 cycles, or from its start | It ends, if a heavier zone over a good route would have its radars within 9 hops. That zone must not be as light, unless this one has just started or the network needs one head. |
| It has under a third of a nominal load, and of the mean of the other zones | It ends in any case. Radars without a zone use [detours](../docs/clustering.md#reports-that-do-not-reach-their-head). |
| A radar with tracks hears no zone | It founds one, after leaving that to neighbours with higher scores. With a score under 0.4 nominal loads it uses detours instead. |
| A running zone comes into reach | It takes its area four cycles later, if the route is good in the first two. |
| One of two zones that meet is **detached**: it has at most 4 heads, no neighbour, and within 30 cycles was the only one in the list | They share no border, and each keeps its own radars. If the detached zone is the lighter one, and is too light or has left its site behind, it ends after three cycles with a good route. |
| The only head of a detached zone is over a hop from its site | The site moves to that head, once it hears no other side of the zone. |
| Among at most 20 heads, a radar reaches the root majority, and its routes to all zones are fading. It is **fast** (over 0.8% of a hop in a second), or for 7 cycles those zones are detached or come only through the relay, in an uncongested network of several heads | Its group founds a detached zone, and moves its load while it can still be heard. A fast radar coordinates only if all heads of its zone are fast, and no slower zone ends in favour of that one. |

A range goes to the radar that is nearest to its tracks, with a preference for a high score, few tracks
of its own, a low speed, few hops to a root, and already following this coordinator. A working head is replaced only if another radar is better by
the equivalent of 2.5 hops. That preference falls to 1.3 hops while over 5% of its load takes detours, and each hop
beyond 1.5 from the range counts five times.
