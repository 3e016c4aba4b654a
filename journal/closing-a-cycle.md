# When heads flush and the root closes a cycle

## Problem

A picture is one log entry, so every track waits for the root to close the cycle. The p99 over 110 cycles is the second slowest cycle. Closing early defers tracks by a second, and two deferred frames of one head break the p99 of its region.

## What the root waits for

| option | why |
|---|---|
| A fixed time | Must be set for the slowest radio: 900 ms. |
| A completion marker from each head, after a goodbye from each radar | Every re-cut, dead head or redirected report leaves the root waiting for the wrong set. Not built. |
| **Every track of the last cycle is refreshed, or a radar has said that its source ended** | Needs no knowledge of who sends what. Radars add their ended labels to the report: 1,200 labels a cycle. |

In a trace of simulated `reference`, 23 of 24 steady cycles closed by that rule, between 86 and 127 ms. The rest close at a deadline of 1.4 times the usual arrival time plus 30 ms.

## Wrong guesses

- **The median of the last seven cycles** as the usual time. After a slow start it held the deadline at 900 ms for four more cycles, which alone set the p99 (907 ms with a median of 176 ms). The lower quartile recovers in two. A second limit, 1.3 times the last arrival plus 70 ms, covers those two.
- **Waiting only for tracks that were fresh in the last picture.** A track that missed one picture would never be waited for again, and stay a cycle old. Late data now makes a track expected.
- **One deadline for any number of missing tracks.** While routes were being repaired a small network closed at 78 ms with nothing fresh, and the reports came at 80 to 200 ms. With over 10% missing the root now waits until 420 ms.

## When a head flushes

A head flushes at 88% of its last load, and sends later tracks only if they bring a new target or claim. That costs accuracy (a ratio of 0.47 to 0.48 against 0.43 with every radar), and takes the slowest radar's retries off the critical path.

Its deadline was first a multiple of its usual time alone. On a loaded host the ratio rose to 0.53, presumably because that cut off radars that were still arriving. The deadline now also waits for a gap in the arrivals. On a quiet host the ratio is 0.46; the change was not measured alone.

## The last few tracks

In 1 of 40 cycles of `reference`, one awaited track got neither data nor an end. Those cycles closed at the deadline, 138 to 161 ms, and alone set the p99. The cause was not traced. Rules replayed on the arrivals of 512 cycles from 16 seeds, where T is the usual time at which under 400 tracks are missing:

| rule | closing time, mean / p97 / p99, ms | deferred tracks in a million |
|---|---|---|
| the deadline for any number | 99 / 138 / 146 | 0 |
| 1 missing: T + 30 ms | 98 / 121 / 127 | 0.4 |
| up to 3: T + 20 ms | 97 / 120 / 127 | 2.0 |
| up to 10: T + 10 ms | 97 / 120 / 126 | 23 |

All of the gain comes from tracks that never arrive, so the mildest rule was taken: with at most 1 in 10,000 missing, the deadline is 1.35 times the usual time. A first version (2 in 10,000, 1.25 times) was made milder after 1 of about 45 runs broke the p99 of a region. That case was not traced.

## The deadlines

The root merge closes a cycle when every track of the last one has arrived. The **regular deadline** is 1.4 times the
usual arrival time plus 30 ms. Tracks that miss a picture are in the next one.

| tracks are missing, and | the cycle closes |
|---|---|
| they are at most 0.5% of all | at the regular deadline |
| the picture has 2,000 tracks or more, and the **deferral budget** covers them | 6 ms after that deadline for each 1% that is missing, up to 90 ms. It stays open while 2% of all tracks arrive in every 25 ms |
| otherwise | once reports have stopped arriving for 70 ms. With over 10% missing, or while reports wait for a substitute, it stays open for up to 420 ms |

The budget grows by 0.4% of the tracks in each cycle, up to 40%, and each picture spends the share that it lacks.
So one fault does not delay the other regions, and a network that is always slow is waited for.

## Tracks that never arrive

On real processes `reference` had a median close near 97 ms, and one or two cycles of each run closed at 156 to 213 ms, although the
last head's first report had arrived by 112. Those cycles alone set the p99.

**Wrong guess:** the disk. With the run directory on tmpfs the p99 was 237, 228 and 218 ms, and on the disk 176, 183 and 178.

A trace of the awaited labels in the simulator showed the cause. A head's first report held only the audit row of a redundant source.
The head counted that label as sent, and left out its responsible sources, which came 5 ms later. But the root takes no data from a
redundant source alone. So the track stayed stale, and the picture waited for it until the deadline. A row now states that it is
redundant, and does not count as sent unless it is fused.

| `up reference --duration-s 45`, seeds 41011 to 41013 | p99, ms | tracks missing at the close, mean of a cycle |
|---|---|---|
| before | 246 | 0.8 |
| the row states it | 143 | 0.0 |
| that, and up to 5 missing in 10,000 close at 1.15 times the usual time (not kept) | 175 | 0.1 |

Each is one run of three: in the others the virtual machine waited 45 to 890 s for its host, and the p99 was 160 to 6,372 ms.
[figures.md](../docs/figures.md) has the alternating runs of the final code. The slowest cycles now wait for a whole frame of a head, so
closing without up to 40 tracks would gain under 5 ms in them. A single track is still missing now and then in cycles 7 to 10; that is not traced.
