# Grouping new sources at the heads

## Problem

A head proposed new sources as one target only if nothing else lay within their gates. In a crowd that is never so, and the root leader
associated half of a cold start source by source: 72,500 single rows in one cycle of `reference`. A single row costs the leader about 11 µs,
and a member of a proposal 1 µs ([simulator.md](simulator.md#charging-for-computing)).

Association had left the heads for two reasons, neither of which was computing. Repairs at a head made doubles at the borders
([association-in-crowds.md](association-in-crowds.md)), and a fused row did not name its sources ([association-protocol.md](association-protocol.md)).

## Design

A head runs the root's `Associator` on its new sources. Its labelled tracks are fixed groups, so it moves no bound source, and it keeps no state.
A source is proposed if its lasting margin is 6 nats, as for a confirmation at the root. A head knows no coverage, so it counts no misses.
Every other source goes singly.

| the head proposes | the root |
|---|---|
| sources of a new target | creates a track of them, and associates that as a whole |
| sources for a label, in a staged start, if they have been held for 3 cycles | binds those whose radars the track lacks, if it is published, current and within the gate. The others as above |

A younger source may be clutter or a restart, which needs the root's history. The second kind lets the sources of a target arrive in
different cycles, and is used only in a [staged start](source-budget.md#later-a-staged-start). On a saturated channel it did harm, probably because the head lacks
the labelled alternatives: 10 seeds of `saturated_channel` had 152 ambiguous cases against 46, and 42,000 unlisted sources a run against 28,000.
Sending those rows with the tracks, and not after them, gave 219 and 33,000.

## Measured

Simulated, one run each, with the admission by tiles of 4375386. Proposals for labels were off.

| | isolated groups | the associator |
|---|---|---|
| `reference`, seed 1: single rows in the first cycle | 72,516 | 36,834 |
| formed in cycle; tentative sources after it | 3; 46,639 | 2; 35,932 |
| impure share in cycles 10 and 11 | 0.0059 | 0.0059 |
| slowest input of a head, ms | under 43 | 96 |
| `scale`, seed 7, compute factor 1: single rows in the first turn | 32,945 | 4,628 |
| formed in cycle; violations | 12; 142,946 | 10; 481 |
| p50 / p99 of cycles 10 to 12, ms | 1,035 / 2,954 | 334 / 537 |

**Wrong guess:** that the share of single rows would stay as low as in the first turn. It rose from 3% to 30% in the later turns of `scale`, because
the tiles split the targets at their edges.

The root learns the share of long hulls from the sources that it associates. Once the heads had grouped all ships of a static scene, it kept
its prior of 5%, and merged clutter with a boat 320 m away. So in a burst, 16 proposals of each head leave one source out.

An earlier prototype with a plain chi-square cut the single rows of `reference` by 70%, against 49% here. It had no terms for long hulls and convoys.

## Open: `field` on real processes

In three alternating runs of `up field --seed 73519 --duration-s 45`, commit 02855c2b formed in cycles 5, 8 and 8, against 4 for 4375386
([figures](../docs/figures.md#track-age-with-real-processes)). The cause is not traced, and other changes lie between those commits. Grouping is the
first suspect: in one simulated run the heads grouped only 7% of the first cycle's sources, and the slowest input of a head took 283 ms against 27.
That work runs on the head's event loop, for which the simulator does not charge.
