# The cold start on slow radios

Admission at the heads, and the pause of residuals after a burst, are gone. [rate-control.md](rate-control.md) has what replaced them.

## Problem

In steady state `narrowband` and `scale` use under half of their busiest radio. But all sources are new at the start: each costs a claim of 3.3 bytes up and a label down, and an unlabelled track cannot use residuals. Frames expired at random, heads associated on part of their radars, and the next cycle repeated the whole burst. `narrowband` needed 14 cycles to get out of that, and `scale` did not within 25.

## Steps

Simulated, seed of the scenario. Violations are those of `exactly_once`, over 20 to 30 cycles for `narrowband` and 13 to 25 for `scale`. The build also moved with other work between the rows, and one seed varies by a factor of two, so only large steps mean anything.

| step | `narrowband` | `scale` |
|---|---|---|
| residuals, no pacing | formed in cycle 9 | 21,687 violations, still congested in cycle 25 |
| labels packed (7 to under 3 bytes), sent ahead of tracks, and asked for again at 930 ms | 1,180; cycle 11 | steady from cycle 14 |
| leave out all but 3 repeated claims of each track (**reverted**) | 1,796; cycle 14 | not run |
| no residuals after a cycle with many claims | 2,842; cycle 16 | 5,225; cycle 10 |
| **heads admit whole tracks up to a budget** | 930; cycle 10 | 16; cycle 7 |
| **heads wait twice as long, and batch supplements, while most tracks are unlabelled** | 315; cycle 10 | 10; cycle 7 |

Thinning the claims looked like a free 60%. It failed because the first, complete message was usually the one that had expired, so the root built tracks of three sources and the other radars made doubles of them. Withholding whole tracks has no such failure.

## The budget

Sources a cycle for each Mbit/s, 18 cycles of `narrowband` and 13 of `scale`:

| budget | `narrowband` doubles | tracks over 3 cycles old | `scale` formed in cycle |
|---|---|---|---|
| 13,000 | 121 | 1 | not run |
| 16,000 | 58 | 1 | not run |
| 17,000 (seed 7 for `narrowband`) | 1,839 | 116 | 9 |
| **24,000** | 129 | 168 | 7 |
| 34,000 | 167 | 180 | not run |

In that build no value kept the promises on `narrowband`, and the seed mattered more than the value. 24,000 leaves `reference` unpaced and forms `scale` well within the warm-up. Closing cycles at 730 ms so that labels leave sooner (146 doubles), and waiting three cycles for labels (99), changed nothing beyond the noise.

## What the start must cost

`narrowband` has 135,000 to 160,000 sources. Claims and labels take 6 bytes a source and a first track 9, about 1.1 MB in all. The two root radios below the corridor carry 70% of that. With 30% for headers, acknowledgements and loss, each needs 2 s of airtime, beside 0.35 s a cycle of steady traffic. So three cycles are the least, and the warm-up has seven.

## Where the rest went

I expected the corridor's radars to be the limit, and planned to pace at the radars by strips. A count of bytes by node, cycle and kind of message showed that they were not, so that was never built. Seed 6:

| waste | measured | change |
|---|---|---|
| Radars founded zones before their scores had been exchanged | 277 founders. Their advertisements filled the radios for two cycles, and one head had 14,000 tracks in cycle 4 | Below 4 Mbit/s the first election starts a cycle later: 13 founders on seed 306 |
| Radars asked for labels at 520 and 930 ms, before the last reply had come | About twice as many labels as sources | One request a cycle while paced, and none while a reply is under way |
| Short label replies waited behind tracks and expired | 1,800 of a head's 2,600 tracks stayed unlabelled for five cycles | Replies over 40 bytes go first, as do the requests of radars that lack a fifth of their labels |
| Heads repeated claims while labels were under way | 300,000 claims for 135,000 sources | A claim is repeated after 3 cycles, outside the budget |

Violations of all promises in 14 cycles, on seeds from 301. The last three changes above landed together.

| build | violations by seed |
|---|---|
| before (seed 6, 18 cycles) | 343 |
| labels and claims, with a 150 ms window for relaying advertisements | 102, 10, 64, 81, 281 |
| the same, asking for labels twice a cycle | 51, 16, 4, 330 |
| the same, repeating claims after 2 cycles | 85, 20, 13, 74 |
| the same, with residuals during the burst | 402, 7, 210, 60 |
| the later election, and the 150 ms window | 4, 1, 55, 15, 6, 43 |
| **the later election, and the usual 30 ms window** | 0, 0, 2, 0 |

- **A longer window for advertisements** cut the storm of founders by two thirds, and looked like the fix. But routes to new heads then spread too slowly for the first table, and reports went 5 to 9 hops to substitutes. Only the rule that a burst does not redraw the delay was kept.
- **Predicting a queue before the first tracks**, so that timeouts start long. Advertised in the queue profile, 10 airtimes gave 151, 85, 6 and 1,350 violations against 1, 2, 5 and 18. Applied by the sender alone, 3 airtimes gave 2, 2, 7 and 4 against 0, 0, 2 and 0. Removed.
- **Budgets** of 18,000 and 32,000 for each Mbit/s, and other weights on a gateway's load, were no better.

## Without a backbone

There every claim, label and log entry passes the leader's one radio, so the budget now counts the root radios that share the traffic: at first 4,800 sources for each Mbit/s of each. The leader also had no totals until its third picture, so 89 heads started unpaced. It now computes them on request, and heads without totals admit a third. On seed 1 the two changes together took the violations from 1,178 to 104, the first entry from 411 to 172 KB, and the picture formed in cycle 7 instead of 9. The rest were mostly doubles.

## Late tables and needless retries

After other changes to association and clustering, nine seeds of `narrowband` again had 2 to 999 violations. Two more causes showed:

- On seed 307 the coordinator's radio was full of surveys, so its table arrived after the radars' regular time to read it. 26 radars changed their advertisements only when the tracks were due, and 4,200 messages instead of 2,100 went to distant substitutes. Paced radars now read each changed advertisement at once.
- Retransmissions added 55% to 90% to the reports into a root radio in cycles 3 to 6. The queue profile describes the last cycle, and no two cycles of a start are alike. While they lack labels, paced radars now assume a queue of 4 frames everywhere. The same assumption for the first cycle alone had failed above.

| build, 13 cycles | violations on seeds 301 to 309 |
|---|---|
| before | 27, 12, 8, 17, 10, 220, 880, 2, 12 |
| the first list waits 200 ms for routes (**removed**) | 220, 14, 29, 11, 12, 198, 3,351, 19, 20 |
| advertisements read at once | 9, 18, 9, 54, 1, 171, 170, 15, 5 |
| and a queue of 4 frames, a budget of 5,600, and other changes to association | 0, 7, 0, 1, 5, 9, 8, 3, 15 |
| the same with 8 frames | 2, 4, 11, 3, 1, 30, 10, 0, 2 |

Without a backbone, 16 frames gave up to 2,452 violations against 147 with 4. The budget is now 5,800, rounded up so that a small remainder takes no further cycle. That gives `scale` three cycles, which real processes handled better than four.

## Tracing the last doubles

At that point `narrowband` held every promise on 2 of 20 seeds, and `reference` without a backbone on 0 of 9. I expected a shortage of airtime. A trace of each violation, with the true target of every claim and of every source in every picture, showed mostly wrong associations:

| cause | change |
|---|---|
| Each head admitted its tracks from west to east, so the two parts of a target at the edge of a region came in different cycles. The first merged with a neighbour | Tiles that all heads share |
| Radars without totals sent raw tracks to the root in cycle 2, which made tracks of one source | They wait for the later election too |
| All new tracks were associated under the starting bias sigmas, three times the noise. On `reference` the reviews repair that, but here they have no airtime before cycle 8 | Heads align their radars with each other |
| No head had reported when the root closed cycle 3, at 380 ms. Two cycles' labels then left at once | A paced start closes at 900 ms |
| Reports that left at 700 ms expired behind those of the next cycle | A longer lifetime |
| A head grouped the few sources that it had of different targets beyond its edge | Such groups go up as single sources |
| A review with samples of a few radars moved those sources together, and mixed tracks that had been right | A crowd needs 70% of its samples |
| Samples arrived just after 800 ms, and their plan expired | A later review on slow radios |

Simulated, 14 cycles. Each row adds to the one above, except as noted. Other work moved the build too, and the mean count of extra tracks is a better guide than the count of seeds.

| build | seeds with every promise | extra tracks in pictures 8 and 10 |
|---|---|---|
| before, seeds 401 to 405 | 1 of 5 | |
| tiles and the later election, seeds 401 to 410 | 1 of 10 | |
| as an experiment only: small starting sigmas | 6 of 10 | |
| alignment, and claims in fewer bits (a quarter fewer messages) | 8 of 10; 15 of 20 on seeds 411 to 430, as below | |
| closing at 900 ms, and fewer bias statistics | 16 of 20 | 13.9, 2.4 |
| by itself: bias statistics right after a late report | 16 of 20 | 13.5, 2.2 |
| that, and reports with claims at the priority of control messages (**removed**) | 11 of 20 | 22.6, 4.6 |
| by itself: the longer lifetime | 15 of 20 | 5.8, 2.4 |
| both, single sources, and labels sorted by ID (replies 11% smaller) | 14 of 20 | 3.6, 2.6 |
| 70% of the samples, and no direct reports after a burst | 16 of 20 | 3.9, 2.1 |
| the later review | 15 of 20 | 3.8, 1.5 |
| single sources keep their aligned estimates, and lost statistics are repeated sooner | 18 of 20 | 2.8, 0.4 |

Sending the aligned estimates of whole groups gave 6 of 10 against 8 of 10, and would understate the error that all radars share. Alignment runs only in a paced start. It was not tried on `reference`.

Without a backbone, a picture of 7,000 new tracks takes 0.8 to 1.3 s to save. Requests now wait for it, which brings the first labels a cycle sooner. The leader's full queue also dropped so many beacons that it took itself for jammed, and handed over to a worse replica.

## Still open

| scenario, 16 cycles | seeds with every promise |
|---|---|
| `narrowband`, seeds 501 to 520 | 20 of 20 |
| `narrowband`, seeds 601 and 602, 80 cycles | 2 of 2 |
| `biased` at 2 Mbit/s with a warm-up of 10 cycles, seeds 601 to 603 | 3 of 3 |
| `reference` without a backbone, seeds 511 to 520 | 8 of 10, and 1 and 2 doubles on the others |
| the same on seeds 501 to 510, with jamming ignored for 2 cycles instead of 5 | 5 of 10 |

- `narrowband` still failed on 2 of the 20 seeds of the table above, with one violation each.
- Without a backbone, a first leader at the end of the line does not hand over during the start (seeds 501 and 505). Pictures then take up to 2 s to save. Seed 501 had 6,000 violations, until cycle 15.
- A track is sent again only 3 cycles after its first claim, so late labels and one lost repeat make it too old. A refresh that names one source would close that gap, and was not built.
- The pace follows the root radios alone. It does not protect a relay, nor divide a hotspot that lies within one tile.
- The rules for closing, holding requests and reviewing after a burst have no test of their own.

## Earlier, on `reference`

Radars without a head first sent raw tracks to the root: 160,000 in each of two cycles, 41 MB on air, and 25 s of CPU in one call of the root merge. They now send nothing without a head for their first two lists.

## With real processes

See [merge-thread.md](merge-thread.md).

## An attempt at `cold_start`

The scenario has 23,200 sources behind one root radio of 0.6 Mbit/s. The first tracks leave in cycle 3. At the 2,900 new sources a cycle that
the budget admits, rows already arrive 0.7 to 1.0 s into their cycle, on average. So the sources need 8 cycles, and the warm-up leaves 7.
Violations in 20 cycles, summed over seeds 11 to 22:

| change | unlisted | missing | too old | cycles without a head | other |
|---|---|---|---|---|---|
| none | 18,460 | 1,975 | 1,314 | 1 | 1 changed ID |
| no bypass for a missing label while a reply is incomplete | 18,477 | 1,975 | 1,424 | 2 | 1 changed ID |
| that, and a repeat after 3 cycles at any period | 26,385 | 3,021 | 715 | 1 | |
| that, and a repeat after 2 cycles | 19,949 | 2,354 | 1,462 | 3 | 2 ended sources |
| that, and a budget 1.25 times as large | 35,567 | 4,166 | 3,249 | 2 | 5 ended sources |

No seed passed in any row, and none was kept. A budget 1.7 times as large, on seed 3, delayed the rows to 1.4 s, finished no sooner, and changed
an ID. So admission is at the capacity of the channel, and the tracks are late: no run showed a double, a ghost or false coverage.
Only fewer bytes for each source, or an earlier first election, can fit them into the warm-up.
