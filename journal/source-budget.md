# One budget for new sources

Replaced by [airtime-budget.md](airtime-budget.md). The backlog at the root is still as described here.

## Problem

`narrowband` broke promises during its start on 8 of 8 seeds, and `shared-channel` on 6 of 6: moved IDs, doubles, and tracks that were too
old. On `scale`, real processes overloaded the root merge for 20 cycles, because admission knew only the rate of the root radios.

All figures are simulated, over 12 to 20 cycles. Other work moved the build, so only the rows of one table compare.

## Causes

I expected a shortage of airtime. The trace of one moved ID showed something else: the cycle had closed in the middle of a head's report,
whose rows are in the order of their radars. One radar's sources got IDs, and the other thirteen then regrouped them.

| cause | change |
|---|---|
| A track was published from a part of its sources | It waits while the radars that cover it have many unbound sources |
| A saturated radar lengthened its own period, so the sources of a target came in different cycles | Only the root merge sets the period |
| Tentative sources got no airtime until all were bound, and a reply at 930 ms came before they were chosen | They keep half of their budget, and are chosen before the reply |
| A fifth of them fit in a cycle, and those of a double waited for their turn | Those whose track lacks most radars come first |
| Their rows arrived just after the reassociation at 400 ms | It waits until 510 ms |
| A head kept its labelled tracks until its new ones were complete. The root radios idled for 250 ms, and then ran late | Labelled tracks leave first |

| `narrowband`, seeds 21, 23 and 25 | doubles | too old | moved IDs |
|---|---|---|---|
| the first three changes | 32 | 1 | 2 |
| and likely duplicates first | 2 | 12 | 0 |
| and the later reassociation | 3 | 1 | 1 |
| that, with three times as many tentative rows (**not kept**) | 3 | 9 | 3 |
| the same without likely duplicates first | 13 | 14 | 2 |
| **all changes** | 0 | 0 | 1 |

## Turns are not free

The sources of a target at the edge of a tile come in different turns, and the early ones can join a neighbour. Seeds 51 to 56 on which
every promise holds:

| initial budget | a track waits for | `reference` | `shared-channel` | `narrowband` |
|---|---|---|---|---|
| 60,000, so that all take turns | more sources than it has | 4 | not run. No moved ID on 5 other seeds | |
| 200,000 | the same | 6 | 1 | |
| **200,000** | **more than one source** | | 4 | 5 |
| 200,000 | and over a quarter of those that it has | | 6 | 3 |

So `shared-channel` wants turns and `reference` does not, and before the first burst nothing tells them apart. Only 13 of 600 radars had
seen contention by then. A budget that followed the leader's own contention was also wrong afterwards: a radio that waits for a busy receiver
looks contended, and `narrowband` then took a period of 16 and formed in cycle 12 on two of three seeds.

## What the budget follows

- **The time of the merge's jobs**, as new sources a second. The simulator charges nothing for computing, so only unit tests cover this.
  It has not been run with real processes on `scale`.
- **The mean arrival time.** With a limit of 1.2 s, `narrowband` at 1 Mbit/s formed in cycle 14 with a p99 of 1,905 ms. With 0.8 s it
  formed in cycle 19, with 907. The limit is the closing time, 0.9 s.
- **The sources that arrive**, on a saturated channel. I had assumed that lateness shows every overload. But there the reports expire
  before their heads, and what reaches the root is on time: in `overload` the period was 1 or 2 with 100,000 sources unbound.

## Result

Fresh seeds, 20 cycles, with the later changes to the mesh.

| scenario | seeds | p99, ms | violations |
|---|---|---|---|
| `narrowband` | 61 to 63 | 301, 646, 404 | 0, 31, 0 |
| `shared-channel` | 61 to 63 | 335, 449, 334 | 0, 3, 1 |
| `scale`, 13 cycles | 42 | 170 | 2 doubles in cycle 10 |

## Still open

| scenario, seed 41 | before | after |
|---|---|---|
| `narrowband` at 1 Mbit/s: formed in cycle; too old; doubles; moved IDs | 17; 1,401; 255; 25 | 13; 1,006; 76; 4 |
| `shared-narrowband`: formed in cycle; p99, ms; unlisted sources; not watching | 22; 4,907; 176,000; 207 | 26; 5,905; 103,000; 497 |

- At 1 Mbit/s a label takes three cycles, so a track is too old before its first labelled data arrives.
- On `shared-narrowband` the corridor's heads queue for up to a second. A report then overtakes its base, the root asks for full rows, and
  those keep the queue long: a row there costs 7 bytes and not 3. Keeping such a report until its base arrives was not built. One source a
  target in place of two changed nothing.
- A lower update rate was not built. It needs a base that spans cycles, and in `overload` the new sources and not the updates fill the channel.
  Introducing each target by its nearest radar first is the next thing to try.
- One radar with 20,000 false tracks, seed 31: p50 102 ms against 95, and p99 176 against 135, over all regions. The slow cycles are those
  before the first false tracks have ended, when the filter does not act yet.

## Later: the last sources of a crowd

A radar counted with its share of unbound tracks, which is small once only one tile of the corridor is left. On seeds
1001 to 1064 of `reference` (13 cycles), 4 runs moved an ID in cycles 3 to 8. With each radar counted in full from 5% of
unbound tracks on, none did, and the ambiguous cases of `stable_ids` fell from 89 to 42 (limit 0.1 for each source) and to
49 (0.3, with one duplicate in cycle 10).

## Later: a staged start

With [charged computing](simulator.md#charging-for-computing), the leader of `scale` takes in about 150,000 of its 980,000 sources a cycle, so the last tile has its turn in
cycle 9 at best. But a target needs only three sources for a confirmed track, and a radar knows from its neighbours' beacons whether it is among the nearest three.
The other sources can follow in any order, because their head [matches them to the label](grouping-at-heads.md).

Each row is one run of seed 7 at compute factor 1, over 13 cycles, and adds to the one above.

| change | formed in cycle | violations | p50 / p99, ms |
|---|---|---|---|
| none | 12 | 142,946 | 1,035 / 2,954 |
| grouping at the heads | 10 | 481 | 334 / 537 |
| three primary sources, all in one cycle; the others 2 cycles later | 2 | 221,037 | 1,096 / 2,015 |
| primary sources in two turns; the others wait for their labels; a constant budget | 3 | 28 | 493 / 918 |
| a rate that does not fall with the backlog | 3 | 2 | 281 / 316 |
| secondary sources in the order of their tiles, which cuts their rows from 362,000 to 204,000 | 3 | 0 | 288 / 382 |

| not kept | result |
|---|---|
| one primary source | Formed in 4, with 75 tracks too old, 14 doubles and 6 changed IDs. The root has to associate 95,000 single rows |
| a budget that follows the time of the merge's jobs | Most of that time is the steady load, so the budget fell to a sixth on one seed of three, with 1,100,000 unlisted sources |
| publishing a track with fewer than three sources at once | Forms in 3 and not in 5. But on seed 22 a target at the edge of a tile got an ID from one source, and lost it to a neighbour |
| rejecting a whole proposal if one member's radar is in the track | Its members then form a duplicate. Seed 23 had 6 doubles and a moved ID, and none with this and the previous row changed |
| passing a source singly if it fits only as a long hull | A wrong guess at the cause of a missing target on seed 31, which remained |
| credit that the heads grant | Not built. A secondary source needs no other radar's timing, so its own radar can pace it. Grants would be about 500 messages a cycle in the corridor, by estimate |

With all changes, seeds 31 to 37 form in cycle 5, with a p99 of 334 to 463 ms. Four keep every promise. On the other three, a false track is bound to a ship 90 to 220 m
away: two moved IDs, and one missing target. On the two traced seeds the root did so, at a cost of 20 nats and a score of 0.3 and 2.7. A doubtful source waits for its first 2 cycles
only, and a secondary source has used those up when it arrives. That is open.
Ordering a tile's secondary sources by position, and not by track number, was a second wrong guess for them. It stays because it keeps neighbours together, without a measured gain.

At compute factor 1.6, seed 7 collapses before and after: the completeness in cycles 10 to 13 is 0.66 and 0.99, with about 1,400,000 unlisted sources in both. The first close takes
870 ms, and the queue of the merge drops the reports of the second turn after 900 ms. By the model, the start is about 10 s of work at that speed, so it needs a faster leader.

### Why slow radios are not staged

Commit e3db6f11 stages every start, and has no adaptive budget. The picture is complete much sooner. But the updates of all targets then share the channel with the
remaining sources, so those are listed later, which the rate budgets forbid. Means over the failing seeds of 6, as 4375386 / staged:

| | formed in cycle, median | missing targets | too old | unlisted sources |
|---|---|---|---|---|
| `cold_start` | 11 / 7 | 189 / 7 | 142 / 184 | 1,343 / 26,899 |
| `saturated_corridor` | 15.5 / 5 | 15 / 4 | 346 / 94 | 6,842 / 11,240 |
| `saturated_channel` | never / 15 | 2,929 / 73 | 16,689 / 11,962 | 40,437 / 103,786 |

That commit also lets a track of one source be published at once. Holding it cut the ambiguous cases of `saturated_corridor` from about 14 a run to under 2, and
delayed its formation to cycle 7 to 16.

### What fewer sources and safe bases would gain

Commit e91186a2 has the switches. One run each, seed 31. Redundant sources are audited in every 33rd cycle, or never with two sources.

| sources a target | `reference`: p50 / p99, ms; accuracy ratio | `shared-channel` |
|---|---|---|
| as the load allows | 87 / 105; 0.48 | 258 / 394; 0.54 |
| 5 | 84 / 95; 0.54 | |
| 3 | 86 / 126; 0.66 | 186 / 289; 0.68 |
| 2 | | 169 / 282; 0.81 |

A receiver that never lacks a base bounds the gain of acknowledged bases. On 4 seeds it took the tracks that were too old from 16,500 a run to 4,000 on `saturated_channel`, and from 410 to 80
on `saturated_corridor`. It halved the unlisted sources of both.

Even with that, staged and with two sources, `shared-narrowband` stays saturated: completeness 0.997 against 0.95, p99 5.9 s, and 68,000 sources unbound in cycle 22. A sixth to
two fifths of the radars' labelled rows still have no residual. Which of the changes of responsibility, moving heads, audits and messages of under 12 rows causes most was not counted.

## The rules of pacing

Each reply estimates the *backlog*: the cycles that the unbound sources need, at 5,800 for each Mbit/s of the root radios, 5,000 for each Mbit/s among radars that overlap, and 200,000 in the root merge. If the radios are the limit, the level rises to 80 at once. On a shared channel it is at least 90 while a fifth of a radar's tracks lack labels in a backlog of 6 cycles or at over 75% busy.

With a backlog, or on a channel that is over 75% busy, a radar paces its new tracks. Up to 10 births of a list, or 2% of its tracks, still leave at once, and up to 10 in every cycle until labelled.

| step | what a radar does |
|---|---|
| introduce | The three nearest radars of a target have its *primary* sources, and on a shared channel from level 85 only the nearest. Those leave first, aircraft ahead of ships, in an order of 1.5 km tiles that all radars share. One without a label is repeated after 3 cycles. |
| announce | It broadcasts each primary source with its label. From level 85 the two nearest do, after their introductions. |
| claim | It matches its waiting tracks to the announced ones with the [associator](../docs/fusion.md#the-associator), and names the labels in its next request, at about 2 bytes each. The root binds them, the doubtful ones as tentative. A radar that matches under 60% of them claims none. |
| follow | The other sources go to the heads after 3 cycles, or 6 from level 85, once the announcements have stopped, or after 5 in a short backlog. |

Both kinds of rows have a rate that starts from the estimate and follows the channel, up to 95% busy for primary sources and 85% for the others. At most 2.5 cycles' worth are without a label.

| node | while the network has a backlog |
|---|---|
| radar | Sends one position for every 8 waiting tracks that it will report, for the clustering. It asks for labels at 930 ms, and assumes a queue at every radio. |
| head | Gives a report with new sources 2.3 s to arrive, instead of 1.2 s. |
| root merge | Closes each cycle at 900 ms. |

A head with over a quarter of unlabelled tracks keeps them until reports stop arriving, and sends its labelled tracks ahead.

While over 1,000 sources are unbound, a new track that lacks primary sources waits up to three cycles for its first picture, and a source that a rival blocks up to five. A source whose radar withholds others needs more evidence for a poor fit.

On any network, a radar with over 100 unlabelled tracks, or over a fifth, sends its request ahead of tracks, and does not repeat it while the reply is under way. Replies with over 40 bytes of labels go ahead of tracks too.

A picture with over 1,000 new tracks is a *burst*. Requests wait up to 1.4 s until it is saved. The root asks for no track to bypass the heads from level 85, or until it has saved the third cycle after the last backlog, and for five cycles the leader does not take lost frames for jamming.

Below 4 Mbit/s, the first election of heads starts one cycle later.
