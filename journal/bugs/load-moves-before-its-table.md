# Load moved to a zone before that had a table for it

**Found by** sweeps of the audit scenarios, as `balance/head_overloaded` for one to three cycles.

## Causes and fixes

| wrong assumption | fix | test |
|---|---|---|
| A head knows when its radars will use a new border, or the other side of a zone. Each node schedules that from its own routes | Each radar sends both coordinators a transfer, with its cycle. An announced entry is irrevocable, and any other cancelled transfer is withdrawn | `two_zones_meet_although_heads_and_radars_accept_the_border_in_different_cycles` |
| The old zone can learn of a departure from its heads. It doubted the fall, waited for a head that had left, and refilled its range | The departure is a transfer, and a head that leaves resigns | `a_fast_group_turns_to_its_own_zone_without_a_cycle_of_imbalance` |
| All radars of a group see the link fade together. The old zone also counted as their refuge, so the new one measured a negligible load and ended | The nearest refuge counts, and the fast radars around a new one follow it | `departing_group` |
| A report that misses the revision is from a dead head. Over 13 slow hops it takes more than 220 ms | It counts as a sign of life, and the next revisions wait 380 ms | `heads_whose_load_reports_take_300_ms_are_not_replaced` |
| The totals count only working heads. With the head of an ended zone in them, that zone was founded again every 4 cycles | The head count is limited to what the load needs | `a_zone_that_has_ended_as_too_light_is_not_founded_again` |
| Any nearby radar can be a head of a detached zone, and any heavier zone a successor. Drones then left with every head of the shore | A detached zone recruits its own radars. A slow zone does not end in favour of a fast one, and prefers slow radars as new heads | sweeps only |

## Measurements

Seeds that break `balance`, with the same checker. The seeds from 1,001 were not traced before this measurement. Other fixes
landed between the two builds. The withdrawal of transfers and the rule about fast zones came after it, from two of its failing seeds.

| scenario, seeds | before | after | kB a cycle | p50, ms | p99, ms |
|---|---|---|---|---|---|
| `river-chain`, 48 from 1,001 | 11 | 1 | 241, 239 | 140, 138 | 491, 501 |
| `convoy-rendezvous`, 48 from 1,001 | 4 overloaded, 1 too few heads | 3 and 1 | 407, 414 | 158, 158 | 727, 729 |
| `departing_group`, 60 from 1,001 | 22 | 1 | 291, 234 | 24, 23 | 438, 446 |
| `slow_departing_group`, 16 from 1 | 5 | 5, one also with `loads_unaccounted` | 211, 210 | 22, 22 | 460, 458 |

Seeds that pass every promise, in the same order: 36 to 46, 42 to 42, 37 to 58, and 11 to 11.

With the withdrawal and that rule, `rejoin` broke `balance` on 1 of 20 seeds from 1,001, against 3 (548 to 551 kB; 8 to 12 seeds pass).
Of search seeds 700,000 to 700,199, 189 passed against 186; `head_overloaded` stayed at 2, and `headless_tracks` went from 1 to 3.

The final build kept `balance` on 24 seeds of `departing_group` and 16 of `convoy-rendezvous`, each from 2,001.

On the traced seeds of `departing_group`, 17 of 40 failed at first, 5 of 24 with transfers alone, 5 of 80 with the nearest refuge,
and 0 of 40 once a ratio over 1.5 was neither doubted nor left for two cycles.

## What failed

- **Four interleaved ranges for each head, while fast radars hold a fifth of the tracks.** A departure then lowers all heads equally.
  `departing_group` failed on 2 of 32 seeds, as in an earlier build without it, and took 333 kB a cycle against 261, and 35 ms against 23.
  Both failures came just after the zone had returned to single ranges. It was not tried for slow groups, for lack of a trigger:
  the cost of a route also rises with congestion.
- **`clumped` near its limit of 1.15** was taken for poor balance. That limit is on the root's input for each track; the load ratio is 1.07.
  In cycle 15, about 30 of 815 targets were split between heads, and about 40 rows were tentative sources, 25 of them of two targets.

## A site that moves beside the other side of its zone

The fixed batch found it in search seed 6, with ratios up to 1.69 in cycles 11 to 14. The two heads of a zone lost each other's
reports, and each coordinated a side. One then moved its site, because it heard only one zone. Its load fell from 487 to 198 in the next
cycle, without a transfer: a radar keeps the zone that it has entered, and only the other side still advertised that site.

A site now moves only while no other node advertises a record. The test is seed 6 of `a_fixed_batch_keeps_every_promise`.

Before the fix, `head_overloaded` showed in 5 of 600 search seeds from 700,000, and in 3 of 900 from 810,000, each for one cycle.
Their logs show other patterns. The first two are [fixed](small-network-gets-second-head.md):

| seeds | pattern |
|---|---|
| 700,436, 700,580, 810,388 | A second head with one track stands beside the only head. In 700,436 it follows the detour of an overdue track |
| 700,484 | After a cycle of unconfirmed reports, a second head takes 85 tracks, and the only head still gets 16 |
| 700,350 | A light zone rejoins, and keeps its head for two cycles |
| 700,420, 810,040 | A zone ends 3 cycles after a prediction for 2 cycles ahead, so its head is light for one |
| 810,178 | A zone is founded in the cycle in which its neighbour cuts for the whole load |

## Open

- **A slow group leaves** (`slow_departing_group`). Its link is marginal for up to 50 s. Its radars turn to their own zone one by one,
  so that zone is often negligible, and an outage of the link removes a head's whole load within one cycle.
- **A zone spans a weak link between two parts that each reach a root** (`rejoin`). Tracks take detours, but reports and tables cannot,
  so each side cuts on loads that include the other's. No short scenario shows it.
- **Transfers and surveys use present positions.** The first table for a fast group can be off by a fifth of a head's load.
- **A zone is light in its last cycle.** Ending a zone of under 0.7 mean loads one cycle sooner was tried. The scenarios of 700,420 and
  810,040 kept `balance` on 24 seeds each with and without it, and it leaves no cycle in which to take an end back, so it was dropped.
