# Clutter, breaks and reboots

The mechanism of this entry is gone. [association-protocol.md](association-protocol.md) and [association-model.md](association-model.md) have what replaced it.

## Problem

Two audit scenarios failed on about half of all seeds: `harbour-restarts` (moored boats, much clutter,
radars that reboot) and `arctic-slow-scans` (slow, biased radars with many breaks). A throwaway tracer
printed, for each violation, the true target of every source cycle by cycle, with the root's merges and
moves and their distances.

| cause | change |
|---|---|
| Clutter filled the vacancy of a source that its radar had held beside it. A young source left no break, and a close fit overrode one. | Every end is a break, and the lifetimes of the two sources decide (`registry/breaks.rs`). |
| Clutter displaced a source in a review for a gain of 2. | That costs 20, unless it began in time to be the restart. |
| After a reboot of all radars, the first vague fragment of a boat resumed its neighbour. | Fragments merge first, and one assignment decides the resumptions. A review prefers an old ID to a new one. |
| A rebooted radar reported before it had its bias again, with errors of 150 m. | It withholds up to two lists. |
| A head paired two radars' clutter that began in one cycle, 235 to 400 m apart. | The root splits the pair if a third radar sees nothing. |
| A turn of 20°/s counted three times: across the course, along it, and in the velocity. | The distance follows the arc that the new course implies. |
| A paused root ended a track before it read the restart. | A track ends only after a picture that could have shown the restart, or at the limit for ghosts. |
| After a failover, clutter counted as old and got the gate of 45. | A restored lone track may be clutter for 10 cycles. |
| Two boats 7 to 40 m apart had mixed sources, and the last one that tied an ID to its boat broke. | **Removed.** Such tracks listed a broken source until its restart. That changed no position or ID, only kept the checker's pair, and gained nothing beyond the noise. |
| A track left with one source took the data of a moved source (`wrong_age`). | It ignores its label's data for two cycles. |

## Results

`simulate`, seeds on which every promise holds. Other work changed the radio and the clustering
between the columns.

| scenario | seeds | before | after |
|---|---|---|---|
| `harbour-restarts` | 1001 to 1040, traced in earlier revisions | 14 of 40 | 19 of 40 |
| `harbour-restarts` | 3001 to 3030, traced before the last change | 16 of 30 | 17 of 30 |
| `arctic-slow-scans` | 3001 to 3030 | 14 of 30 | 25 of 30 |
| `air-formations` | 3001 to 3020 | | 19 of 20 |
| `small` | 3001 to 3020 | | 20 of 20 |
| `reference`, 25 cycles | 3001 to 3010 | | 10 of 10 |
| `search` | 5000 to 5299 | 295 of 300 | 299 of 300 |

The changes were measured in groups, on the seeds from 901 on that had been traced. Seeds are chaotic,
so a difference of 3 in 40 is noise.

| after adding | harbour | arctic |
|---|---|---|
| nothing | 13 of 30 | 18 of 30 |
| breaks, displacement cost, assignment, arcs, split pairs, the paused root | 21 of 40 | 33 of 40 |
| restored clutter, the wait for a restart, mixed data, no split of a lasting source on its mean alone | 28 of 40 | 34 of 40 |
| listed broken sources, one withheld list | 44 of 60 | 57 of 60 |

Measured alone, on `harbour-restarts`:

| change | without | with |
|---|---|---|
| Withholding the first list, if a sink is known | 41 of 60 | 46 of 60 |
| Withholding the second list too | 13 of 30 | 17 of 30, with two small fixes |
| Listing broken sources | 16 of 30 | 17 of 30 |

## What failed

| attempt | result |
|---|---|
| A new anchor for each resumed track in a crowd | 44 of 60 against 45, and 321 ambiguous cases against 225. A failover also lost the sources that the picture had left out. |
| Ended clutter resumes only under its own radar | Two seeds of `search` in 300 lost an ID. The track was real, and the other radars' claims were late. |
| A break of the lone track as evidence against a merge | Doubles, where a restart had first merged with clutter. |
| Splitting every unpublished pair | A partition split the labels that it had adopted: doubles on 2 to 3 of 40 arctic seeds. |
| Judging on traced seeds | They overstated the gain: 73% and 95% of them passed. |

## Still open

- Clutter and a restart that begin together within about 2 sigma cannot be told apart. The wrong choice
  is a missing target and a double, and no ambiguous case, because one radar holds both. This is the
  largest class outside the reboot of all radars.
- That reboot leaves three cycles for a cold start. Most other harbour failures are in its cycles 72 to 74:
  doubles, and `wrong_age`. If the leader changes too, no node knows the biases.
- Among three boats within 2 sigma, a review can remove the last source of the checker's kept pair,
  although the picture shows each boat once.
- If clutter has taken a vacancy outside the restart window, its end keeps the right source out for
  4 more cycles.
- A saved picture holds no breaks and no first cycles, so a new leader has less evidence for 10 cycles.
- Other changes cost `harbour-restarts` a part of the gain. With the first version of these rules on top,
  seeds 2001 to 2090 fail 32 times at 4ec81da, 40 at 983b9f7, 49 at c2c4d5d and 48 at 36ca631. Of those,
  17, 26, 37 and 33 fail just after the reboot of all radars. In the traced cases a radar's tracks stay
  130 to 200 m off for two cycles or more. At 67360c6, which withholds the second list too, 42 and 21 fail.
