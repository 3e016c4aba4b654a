# Head counts from one list of zones

## Problem

Without a fault, `separate_radio_groups` broke `balance` on 94 of 120 seeds and `radar_line` on 47. Each zone sized itself by thresholds on the
mean head load, which it inferred from totals that were four cycles old. A zone too light for a whole head had to end. So four light groups ended together and were
founded again, and on a line the zones merged until one spanned 36 hops, where a distant head took it over from a running coordinator.

Two assumptions were wrong:

- **A light zone must end.** The promise bounds the largest load over the mean. With loads of 400 and four times 160, two heads for the first give 1.15.
- **A zone without a radio route to its coordinator has lost it.** Both may reach the same sink.

## Design

The sink stores each coordinator's post, and once a cycle sends all of them the same list. Each runs the same apportionment on it. The sink
also passes on records and messages across a weak link. It never reads a load or a table.

This replaced the history and the scale of the mean load, the discount of ending heads, five thresholds of the head count, `prefers_detours`, the
outward search of underloaded zones, and the test of totals against a zone's load.

## What each change gained

Seeds that break `balance`, from seed 1. Each row includes those above it.

| change | `separate_radio_groups` | `radar_line` | `slow_departing_group` |
|---|---|---|---|
| before | 94 of 120 | 47 of 120 | 36 of 104 |
| Apportionment from the newest list that has arrived; the relay; successors within 9 hops | 0 of 20 | 5 of 20 | 3 of 20 |
| A dispensable zone ends at once | | 7 of 40 | 7 of 30 |
| the same, with the relay's rule for departures removed | | | 7 of 30 |
| the same, and any radar joins a departing zone, which only a fast one founds | | | 2 of 30 |
| Slow groups depart like fast ones | | | 0 of 30 |
| Light zones merge only at their start; a zone is dispensable after 3 light cycles | 0 of 20 | 15 of 60 | 1 of 20 |
| Only the list of this cycle counts, and a revision waits for it; present counts stay up to 1.3 | 0 of 20 | 2 of 60 | 0 of 20 |

## Where no list arrives in time

On `lossy_radar_line` a message needs over a second to the far end. The near zones divided their loads more finely, and the far ones did not follow.
Seeds with an overloaded head, against 55% before the list:

| variant | seeds |
|---|---|
| as above | 19 of 24 |
| A list up to 3 cycles old is used | 22 of 24 |
| Zones without a list merge over 12 hops | 19 of 24: all routes there are weak, so none merges |
| **A zone without a list states no spare candidates** | 15 of 24, and 29 of 48 others |
| the same, and such a zone ends below 0.4 nominal loads | 20 of 32 |
| the same, and no message takes the relay beyond 8 hops from the sink | 25 of 40, but 27 with headless tracks, against about 17 |

So that scenario is as bad as before. Its zones would need to agree on a cycle several seconds ahead.

## Wrong guesses

- **The newest list is as good as the same list.** Far coordinators revised before the list came, and put their own new count into the last one. The counts
  then swung between (1, 1, 1) and (3, 2, 2), with half of the zones in each state and a ratio of 2.1.
- **A cost for each change is hysteresis enough.** The steep cost above a ratio of 1.2 turned 3% of noise in a load into a change. The present counts need a wider tolerance.
- **A plan can be applied at once wherever it changes a load much.** Only the zones that are out of balance now may do that. The others must change in the same cycle as each other.
- **Every radar may depart when its routes fade.** On `reference` a congested route looks the same. One radar founded a zone that drew 31,000 tracks, and the ratio reached 1.73.
  Limited to detached zones, outages still founded zones of one radar: 24 of 512 seeds of the fault search had an overloaded head, against 4 before. A slow
  radar therefore waits 7 cycles, and never leaves a single head or a congested network. Of 24 seeds that had failed anew, 3 then did.
- **Fast radars may depart in any network.** In `storm`, drones founded detached zones in outages, which grew to 14,000 tracks. Both of two seeds broke `balance` within 70 cycles.
  Among over 20 heads no radar departs.
- **A weak route is a reason to subscribe.** That added 14% to the data bytes of `reference`. Flooding gets past such a route, so the last sign of the coordinator must be old too.
- **Zones can post once a cycle.** A load that moves was then listed in both zones. A coordinator also posts when transfers arrive.

## Rejected on paper

| option | why not |
|---|---|
| The sink cuts the tables | It would be a planner, and tracks could not flow while it changes. |
| A hard limit on the hops of a record | Radars beyond it have too low a score to found a zone on a line, and would take detours for good. The limit applies to merging instead. |
| One zone ends at a time | 12 zones on a line would take over 20 cycles to become 4. |
| A radar belongs to one zone with all its tracks | Each target near a border would reach the root twice. |
