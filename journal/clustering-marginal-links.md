# Balance across marginal links, and with groups that leave and join

## Problem

`balance` broke on 5 of the first 6 seeds of `rejoin`, and on 12 of 240 seeds of the fault search, once
that drew drifting groups and the checker counted deliveries. A link between 80% and 100% of the reach
still delivers, but the radars behind it are not connected. A group at 130 m/s spends about 11 s in that
band. So it exchanges load with the network before it joins, or until after its 10 excused cycles end.

Each failure was classified from the head loads of every cycle and the log of zone records.

| class | wrong assumption | change |
|---|---|---|
| The loads sum to over 1.1 | A second copy of a report costs a head nothing. It was decoded in full, and dropped track by track. | A retransmission names its original, and the head discards duplicates by their headers. |
| A group's load lands on one head, a cycle before the table for it | A zone's advertised load is that of now. It is a prediction, so the zone counted as negligible too early. | The load applies from the effective cycle of its record. |
| Load moves when two zones meet | Load reports cross any route, all radars start the same timer, and a site stays near its radars. | No border across a weak route. A small zone that was alone is *detached*: it keeps its radars, and ends in an advertised cycle. |
| The lighter side of a zone joins too early | Any newer table of the other side is cut for both. | Its load must have grown by half of the lighter side's. |
| A zone of 12 heads for 84 tracks | The last totals describe the present network. They were those of a lone radar. | Totals with under half of one zone's tracks are replaced by the local estimate. |
| A zone ends and is founded again, repeatedly | A radar hears the successor as soon as it hears the end. | No founding until the last cycle of an ending zone. |
| The successor of a zone recruits too few heads | Only an ending zone makes the mean load lower than nominal. | The mean rises by the share of the ending heads. |
| A zone with two heads ends in favour of detours | The totals count every head. Inferred from one log, and not confirmed. | Only a zone below one nominal load does. |
| Loads such as 14 and 4 | 24 tracks can be divided evenly. | Two heads from 80 tracks on. |
| Overdue tracks bypass the heads in a new partition | Bypassing the heads is always faster. The partition root was the fallback head. | They take the same detour as the radar's other tracks. |

## Attempts

Seeds that break `balance`. Each row includes the changes that were kept above it. Any change redraws
which seeds fail, so differences of two or three seeds mean nothing. In three search seeds of 1 to 480,
membership is never stable and nothing is checked; they count as failures.

| attempt | `rejoin`, from seed 1 | search, from seed 1 |
|---|---|---|
| start | 5 of 6 | 12 of 240 |
| Duplicates are discarded, alone | | 12 of 480, none by the sum of the loads (6 of 240 before) |
| Load from its effective cycle, and no border across a weak route | 7 of 12 | |
| Rule for two sides, limit for detours, 80 tracks; without the rule for weak routes | 8 of 16, 19 violations | |
| the same, with that rule | 6 of 16, 16 violations | |
| without it, never doubting a jump, and applying a table at once above 1.35 zone means | 9 of 16, 13 violations | |
| Detached zones, tables at once above 1.35, and no rule for negligible zones | 6 of 18, 8 violations | 13 of 480 |
| Negligible zones again. Detached only if the totals show no other zone | 5 of 16, 12 violations | |
| Outdated totals. A detached zone also ignores newly founded ones | | 9 of 480 |
| No early founding, mean load by share, and a continuing jump is doubted only once | 3 of 18, 8 violations | |

**The 3 of 18 did not carry over.** The same build failed 19 of 30 fresh seeds (from 101), 15 of them
in cycles 120 to 130, where the two groups part from each other. Seeds 1 to 18 rarely show that.

The association was replaced at this point. On that code, with `rejoin` seeds 101 to 112:

| build | seeds | violations | seeds with headless tracks | seeds that fail while a group joins (from cycle 140) |
|---|---|---|---|---|
| duplicates discarded only | 11 of 12 | 28 | 6 | 10 |
| all changes to zones | 10 of 12 | 21 | at least 5 | not counted |
| and overdue tracks on the detour | 9 of 12 | 18 | 1 | 1 |

Failures before cycle 60, when a group leaves the shore, rose from 1 to 4 of these seeds. That was not
traced, and may be chance.

Search seeds 5,001 to 5,200 show no gain beyond the discarded duplicates: 2 seeds broke `balance` with
that change alone, and 3 with all changes, with 4 violations each.

In 60 cycles of `reference`, the build with 3 of 18 had a p99 of 125 ms against 128 ms, a worst ratio of 1.18
against 1.19, and no head change. It kept `balance` on seed 101 of `failures` and of `blackout`.

## What failed

- **Tables at once above 1.35 zone means, and doubting a continuing jump only once.** With both, the p99 of
  `surge` on three seeds went from 279, 280 and 279 ms to 348, 309 and 348 ms. Neither had a measured gain,
  and both were removed. Seeds 2 and 3 then gave 266 and 303 ms, with the new association.
- **Deleting the rule for negligible zones.** Detachment seemed to cover it, but zones of 11 and 84 tracks
  then kept a nearly idle head for two and seven cycles (search seeds 96 and 216).
- **Detached meaning "hears no other zone".** Coordinators of one network often do not hear each other,
  so ordinary zones counted as detached, and one ended.
- **Ranking a detached zone below every other** would have ended the only zone of a small network in
  favour of a visitor's. It was removed on inspection.
- **Lost load reports** were the guess for the slow reaction to a departure. A log showed none. The likely
  cause is that late tracks count in the next cycle, and the fall is then doubted for another.

## Links that change within seconds

If a share s of all tracks leaves the heads at once, the ratio becomes r / (1 − s), where r is the ratio before. The
larger group of `rejoin` holds 0.2 of the tracks. No reaction helps, so the group must move to heads of its own while
its link fades. That needs a link estimate that follows within seconds, and the mesh smoothed over 20 s. The same lag
kept a group with a partition root that it could hardly reach, until its client had to serve one radar's picture.

Seeds 101 to 120 of `rejoin`, on which the changes were made. Each row includes those above it unless it says otherwise.

| change | seeds that break `balance` | seeds that pass |
|---|---|---|
| start | 7 | 6 |
| Heads follow the centroid of the radars that send their load, also onto a departing group | 10 | 3 |
| An estimate forgets as its link's length changes. One head for under 24 radars | 4 | 9 |
| Without the centroid. The head of a partition is its root, sites move, and a departing group founds a zone | 7 of the first 18 | 3 of 18 |
| That zone is no longer outranked by the one that it leaves. Only fast radars turn to it | 3 | 9 |
| A fading route stays so for 3 cycles, a confirmed fall retires heads at once, and a change of the partition needs more beacons | 4, of which 1 at a departure | 8 |

The parting of two groups was measured on a scenario of its own (`groups_part` in the regression tests):

| build | seeds with missing targets or changed IDs |
|---|---|
| start | 6 of 40 |
| the last row above | 2 of 40 |
| and a broadcast every 110 ms in a partition, while a link changes | 0 of 80; one other seed lacks one source once |

### What failed

- **Heads on the departing group.** It takes heads and often the coordinator along, with no change of membership to
  excuse that. Both sides then cut on loads that include the other's detours, and need up to 8 cycles to agree.
- **Every radar turning to a detached zone** when its own route is weak. Heads ashore dropped their zone.
- **A stricter rule for joining, on two beacons a second.** Groups then joined too late, and targets were missing. The
  window is about 5 s, which holds too few samples.
- **A departure at the threshold of a weak route.** Noise between drones founded zones in 3 of 24 seeds while the group
  was connected.

## Stray heads

One head cannot be unbalanced, but any second head with a few tracks makes the ratio 2. With one head for small networks
alone, 10 of search seeds 1 to 400 broke `balance`, against 8 before. Nearly all had such a head.

| stray head | change |
|---|---|
| A fallback head, because the root merge had not yet heard the new head of a zone | A head announces itself a cycle early. |
| A fallback head, because one receipt of the only head was lost | A head with a normal load is not failed. |
| A radar that was its own root for a second | It combines nothing for another head in its first two cycles. |

With these three, 2 of the same 400 seeds broke `balance`. The association changed in between.

The rule first gave one head to any network with under two nominal loads, which is up to 33 radars with few tracks. From 25
radars on, one jammed head then left too few, in 10 of 12 seeds, while the one seed of the test had two heads and passed.
The rule now counts radars.

## Result

On seeds that no change was made on, with the association and the mesh of that time:

| scenario | pass | break `balance` | break `partial_label` |
|---|---|---|---|
| `rejoin`, 301 to 324 | 13 of 24 | 4 | 3, by changed IDs; none misses a target |
| search, 4,001 to 4,150 | 146 of 150 | 0 | |

At the start, 6 of `rejoin` seeds 101 to 120 passed, 7 broke `balance` and 6 broke `partial_label`.

## Still open

- A zone spans a weak link between two parts that each reach a root. Load reports and tables cannot take detours, so
  the two sides take each other for dead, and cut on wrong loads.
- Two zones that meet can disagree on their border for some cycles.
- Two groups can join a second or two before their link is usable. The IDs that then change are not excused.
- A radar rejoins a partition while its own zone is still in its view.
- A report that has reached the old root of a partition can also reach the new one, and count twice.

For networks of under 20 heads, a table that the root merge cuts and returns with its replies would remove the cases about zones.
It was not built, because it is a second mechanism beside the zones.

## A site that moves at the moment of contact

`head_overloaded` was the largest cause in `rejoin`, on 6 of 50 seeds. In all four that were traced, the returning group's zone moved its site in the cycle in which the
shore came into reach. Its radars took it for a new zone, lost their only entered one, and turned to the shore's. Their transfers then took the advertised load to 0,
which made the zone negligible at once, before any table had been cut. A zone with the same coordinator and start now keeps its entry. 1 of 32 seeds has an overloaded head.

In that one, the returning zone had missed a list and so stated no spare candidate. The others merged their heads to match it, while it split its own.
Stating them until 3 lists are missed gave 3 of 24 passing seeds of `lossy_radar_line` against 5, and 38 of 40 of `radar_line` against 39, so it was left out.

## A head that nobody hears

Nearly every failure of `returning_head_one_way` was in the cycle after a one-way cut of 1.2 s. The head still heard its sink, so it did not count as absent, and
took its own tracks beside the fallback head. A head without a two-way link is now absent too.
