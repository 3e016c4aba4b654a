# Doubles of a paced start

## Problem

`scale` had doubles or unlisted sources until cycle 12 on most seeds. All traced cases were ships in a corridor.

**Wrong guess:** that the cause is primary sources which arrive in different cycles. With all of them in one cycle, 4 seeds had 7 doubles, only earlier.

## Causes

Each picture's sources were listed by their true targets, with whether each was tentative, requested and in a conflict.

1. A few percent of the claims in a crowd are wrong, since radars with a sigma of 40 m match ships 100 m apart. The right source then matches no label. Its repair
   starts when it reaches the root, and takes about 4 cycles.
2. Those sources came in cycles 7 and 8. The estimate of the backlog had raised the corridor's level to 80, which limits a request to a quarter of the claims and halves
   the tests. The channel was 13 to 20% busy. The remainder then waited for its timeout.
3. The root requested tentative sources one by one. Those of a mixed track that had their own estimates left it, and the others stayed as a duplicate.
4. The rule that withholds a blocked source also hid one that earlier pictures had listed, after a reassociation had displaced it.

## Measured

One corridor with 43 radars, 13 cycles and a warm-up of 4, at compute factor 1. A temporary patch scaled the backlog and the budget of tests to those of `scale`.
Sums over the seeds. The counts are small, so only large steps mean anything.

| seeds 1 to 8 | doubles | last one | unlisted in cycle 8 | from 9 on | ambiguous moved IDs |
|---|---|---|---|---|---|
| before | 0 | | 1,412 | 15 | 5 |
| all claims and the remainder at once, and the full budget of tests | 10 | 9 | 2 | 2 | 15 |
| that, and **requests by track** | 2 | 8 | 2 | 0 | 4 |
| or also reopening the next sources of a chain of conflicts (not kept: with requests by track, 12 seeds had 17 doubles) | 3 | 8 | 1 | 2 | 10 |
| or withholding a new track of several blocked sources | 5 | 9 | 5 | 8 | 14 |
| or three times the tests (not kept: it costs the root about 130 ms a cycle) | 4 | 8 | 0 | 0 | 9 |

| seeds 1 to 12, with requests by track and displaced sources listed | doubles | violations from cycle 10 | targets with an extra track in cycles 9 to 12 |
|---|---|---|---|
| half the budget | 18 | 0 | 41 |
| that, **withholding tracks of several blocked sources** | 8 | 0 | 26 |
| or **the full budget** | 7 | 0 | 6 |

So the repairs start two cycles sooner and end sooner, but the wrong claims remain. Sources that arrive together form a track, so there are more doubles within the warm-up than before.

A saturated channel pauses while its radars wait for labels. So a channel counts as free by the fading peak of its busy share, and not by the last measurement.

| `scale`, 14 or 15 cycles | compute factor | formed in | violations |
|---|---|---|---|
| 35e80780, seeds 41001 and 41002 | 1 | 5, 5 | 2 unlisted sources; 4 doubles and a moved ID |
| 41002 again, before the limit on slow tests | 1 | 5 | none |
| 61001, 61002, 61003 | 1 | 5, 6, 5 | none; none; 2 moved IDs in cycles 8 and 9 |
| 61004, 61005 | 1.6 | 5, 5 | one unlisted source; one double, both in cycle 10 |

The unlisted source was born in cycle 5 and blocked by a wrong binding of another late birth.

On `saturated_corridor`, 32 seeds had unlisted sources on none, against 11 without these changes. No other metric differed, nor any on 24 seeds of `cold_start` against 35e80780.
On 12 seeds `cold_start` was no worse than 720449a9 either: 14,600 violations per million against 30,000, with doubles on 2 seeds against 0.

| with / without these changes, simulated | p99 of each seed, ms | violations |
|---|---|---|
| `reference`, seeds 62002 to 62005, 15 cycles | 104, 146, 161, 173 / 110, 146, 134, 119 | none |
| `reference` at factor 1, seeds 62001 and 62002, against 35e80780 | 113, 92 / 99, 164 | one head at 1.52 times the mean in cycle 10 / none |
| `shared-channel`, seeds 63001 to 63003, 14 cycles | 221, 163, 205 / 180, 184, 175 | none |

Each p99 is the slowest of 4 to 6 cycles. The mean p50 of the first row is 87 against 90 ms. These runs are too few to exclude a higher p99 just after the start.
