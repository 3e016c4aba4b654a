# One airtime budget

The design is in [docs/reports.md](../docs/reports.md). It replaces [source-budget.md](source-budget.md).

## Problem

Six mechanisms limited what a radar sent, each by its own measurement. On a slow shared channel they gave wrong answers, not only late
ones: `shared-narrowband` never formed, and had 460 doubles and 14 moved IDs in 30 cycles.

All figures are simulated, on the budget scenarios, over 1 to 4 seeds. The build moved, so only figures of one table or one line compare.

## One load level

Each node relays the highest busy share on its path to the root in its hello. A radar integrates it to one `LoadLevel`.

- With a gain of 1 the level oscillates: `cold_start` has 543 tracks that are too old. With 0.3 it has 47.
- The plan was to shed the second source before the update rate. That saved almost nothing, since a head's row with one source costs about
  8 bytes. The second source is the last step.
- The busy share still comes from the radio's queue. The lateness of frames at the receiver could replace it. That was not tried.

## Who introduces a target

| Option | Unlisted sources: `cold_start` | `saturated_corridor` | `saturated_channel` | Other faults |
|---|---|---|---|---|
| All radars at once | | | | 138 doubles in the corridor, 199 missing in `cold_start` |
| The nearest first, the others through their heads | 28,000 to 69,000 | 6,000 to 9,000 | over 87,000 | |
| **The nearest first, the others claim its label** | 800 | 0 | 24,000 | |

A claim is a few bytes in the request, and needs no report. The head broadcasts the labelled tracks once for all its members.

| Radars that introduce a target | Ambiguous tracks in the corridor | Doubles |
|---|---|---|
| 1 | 10 | 3.5, and IDs move even in a sparse sea |
| 2 | 3.75 | 2.25 |
| **3** | 3.25 | 0.75 |

- Most doubles came from the root, not the channel: the rivals in a conflict waited behind new sources. Testing them first took the
  corridor from 35 doubles to 1.3.
- Claims take at most a quarter of a request. Without that limit the corridor had 79 tracks that were too old, with it 0.5.
- The smallest page has no claims, so that a request that keeps failing can shrink until it passes.
- A claim is in no report, so a new leader cannot rebuild it. A radar flags claims that are not saved yet, and the leader asks for its
  labels. Without the flag `radio_roots` had 3,881 unlisted sources after a failover.
- Late in a backlog a source waited for an announcement that had already passed. With a timeout in backlogs of at most 3 cycles,
  `cold_start` has 76 unlisted sources instead of 400. Sending ordinary births at once in any backlog changed IDs on 2 of 10 seeds.

## Tried and dropped

- A minimum credit in proportion to the waiting tracks. `shared-narrowband` formed in 22 cycles instead of 25, but a surge kept the
  channel saturated, and 21 ended sources stayed listed.
- Heads that propose a label at any margin: no measurable gain.
- A constant fast path of three sources on an idle channel: no gain in latency. An idle channel carries every source, and no offset
  correction was built.
- Credit from the heads was not built. The path's busy share reaches the radar without it.

## What remains

- With no tracks at all, hellos, clustering and requests keep a shared channel of 0.6 to 2 Mbit/s busy for 50 to 65% of the time. No
  level sheds them.
- In a corridor the busy share reaches 100% before the queue overflows, so the level rises further than it has to.
- The first cycle of a surge is not throttled. Its rows can make a zone recruit nearly every radar as a head.

## Later: one introducer under overload

`shared-narrowband` formed in cycle 24, with 938 doubles and 4 moved IDs in 40 cycles (seed 501). The corridor's radars get 140 to 210 kB of the
channel's 250, since their neighbours use it too, and about 60 of that is hellos, clustering, requests and acknowledgements.

Three introducers need 15,000 rows. Each radar paced its own, so the sources of a target came in different cycles. After two cycles the claims and the
updates of the first targets filled the channel, every rate fell to its minimum, and 1,200 new rows a cycle brought 200 targets.

| change, each adding to the last | formed in | unlisted from cycle 20 | too old | doubles, cycles 20 to 25 | moved IDs |
|---|---|---|---|---|---|
| none (36 cycles) | 24 | 34,345 | 1,833 | 844 until cycle 35 | 4 |
| deferring new and tentative rows here too (**not kept**: 369 messages for 225) | 33 | 176,471 | 1,081 | 143 until cycle 33 | 4 |
| one introducer, announcements after all introductions, and late ones count | 9 | 12,838 | 7,502 | 153 | 1 |
| one source at once and before the half rate, half the claims, steadier responsibility | 9 | 222 | 1,881 | 118 | 1 |
| the rules below (32 cycles) | 9 | 110 | 1,526 | 97 until cycle 31 | 1 |

With the final rules, seed 601 formed in cycle 10, and had 15 doubles in cycles 20 to 23 and no moved ID in 24 cycles.
Shedding the second source first saves bytes now, because a head's row no longer repeats its only source ([fast-path.md](fast-path.md)).

### Why IDs moved

Each was traced through the true target of every source in every picture.

| cause | change |
|---|---|
| A wrongly claimed source sent its test row in a cycle that the responsible sources skipped or lost. It became the track's data, 270 m away, and the reassociation let it carry the 17 other sources along | A redundant source's row does not start the data of a cycle |
| A source joined a neighbour 100 to 250 m away, as a long hull or a manoeuvre, while its radar still withheld the source that fitted | While a radar withholds over 8% of its tracks, a fit of cost 4 or more needs a score of 7. An ended track is exempt |
| Most doubles: a wrong claim blocked the right source, which was published alone. Their test takes exactly 4 cycles | That source waits up to 5 cycles for its first picture |

| moved or changed IDs in 10 seeds; the second and the last row also have other changes of the first table | `saturated_corridor` | `channel_surge` |
|---|---|---|
| without the second change | 4 | 10 |
| cost 7, score 5 | 4 | 2 |
| cost 4, score 7 | 0 | 2 |
| and the third change | 0 | 0 |

Refusing claims that only a long hull explains gained nothing on 12 seeds. With one introducer, the target loses its track if that source breaks before
the others are listed, and has to be resumed. So a backlog that the channel carries keeps three. So do separate channels: with one,
`cold_start` had 970 unlisted sources a run, against 60 before this work.

### Still open

- **The steady state of `shared-narrowband` closes at 900 ms**, with 1 to 3% of the tracks late. The corridor then sends 160 to 200 kB: 60 to 75 for
  8,700 radar rows in about 200 messages, 40 to 60 for two hops of the heads' reports, and 55 for the rest. 650 ms allows about 130 kB ahead of the
  picture. Shedding the second source from level 66 changed nothing. A third of the radar rows have no base, and the heads' loads swing by half
  from one cycle to the next, so the ranges keep moving.
- **`overload`**, without its corridor and over the first 14 cycles of the surge: completeness 0.92, against 0.85 with one introducer alone. The first two
  cycles are not paced, since the root's estimate assumes five radios on separate channels, and put 46,000 rows on air. The radio of the busiest root
  is then 80 to 95% busy, and its replies take 20 to 35 kB of 170.
- On seed 102 of `cold_start`, two ships 90 m apart had three tracks from cycle 9 to 26. The third had responsible sources of one ship and redundant,
  confirmed ones of the other. Those report once in 33 cycles or more, which is the probable reason why it lasted.
- Credit from the heads was not built. With one introducer no two radars need the same pace.
