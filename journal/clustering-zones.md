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
