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
