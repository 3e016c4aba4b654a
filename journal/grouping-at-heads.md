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

## `field` on real processes

Commit 02855c2b formed in cycles 5, 8 and 8 of `up field --seed 73519 --duration-s 45`, against 4 for 4375386. In the simulator the heads grouped 7% of the first
sources, and one took 283 ms for it. **Wrong guess:** that large stated errors defeat the grouping. The node that took 283 ms was a fallback head.

| cause | fix | effect |
|---|---|---|
| The first lists of a sensor are empty for its latency, and elect no head. Radars counted them as the election, so in cycle 2 all raw tracks went to the leader. It combined them on its event loop, in batches of 2 ms, which hold no two sources of one target | The election counts from the first tracks | Simulated: 64,000 first rows for 111,000, formed in 3 for 4, and 0 violations in the start for 1 |
| A head acknowledged no frame while it grouped | From 400 sources and labels on, a job on a second thread. It copies the entries, so the combiner goes on | Not measured by itself |
| A radar repeats a source until its label arrives. The root gave a repeated proposal to each track that held a member, with the newest observation of any member | Each such track gets the greatest age that its own sources can have | `wrong_observation_age` at factor 2.5: 1 to 0. Real processes had 3 to 19 in a run |

**Wrong guess:** that `detach_element` copies the wrong age. Stating the age of those tracks as unknown was tried first, and is a false statement about a dated sensor.

A head that needs over 2 s for a burst never formed a picture: the root takes no report that old, and each repeat took as long. After a job of 1.5 s it now sends
its sources singly for 10 s.

## Sources that precede their rivals

In a paced start, a source can arrive before the one that fits its track, or before the others of its own target. A long hull or an outlier then explains a
neighbour 100 to 250 m away, at a score of 0 to 3. The wait for 5 nats counted from the source's birth, which it had used up. It now counts from the arrival
for a fit that costs 7 nats or more. That left a moved or changed ID on 2 of 6 seeds of `scale`, because new tracks were exempt; they no longer are.
Waiting for 3 cycles was not tried: a true outlier would then be a double in 4 pictures.

## Restarts of two known targets

`harbour-restarts` held on 2 of 16 seeds. Most doubles were a third track between two boats, with one source of each. Outside a staged start a head
loaded no labelled track, so two restarts that erred towards each other had no rival, and an infinite margin. The root got one estimate for both, which
fitted each boat but was blocked at both, and could split it only 3 cycles later, when the radars had labels.

| seeds from 41000 | `harbour-restarts`: seeds of 16 that hold, violations of `exactly_once` and `stable_ids` | `harsh_sensors`: violations in 24 seeds |
|---|---|---|
| before | 2, 75 | 86 |
| no proposal of two sources | 12, 22 | 58 |
| no proposal at all | 11, 4 | 67 |
| **labelled tracks take part; with over 4 for each new source, the sources go singly** | 12, 9 | 78 |

The last keeps the grouping of a cold start and of a surge, and in steady state a head runs no associator. `reference` with a compute factor of 1
formed in cycle 2 with and without it, with root inputs within 4% (one seed).
