# What a dead head costs

## Problem

Simulated `failures` had a p99 of 248 ms and `blackout` 448 ms. A dead head slowed not one cycle but five.

The test bed was `reference` for 72 cycles with the faults of both: 3 dead heads, 3 paused relays, a corner and
then 40% of the sector cut off, 60 dead radars and their restart, and 15 dead heads. Every redirection and detour was logged.

| observation | wrong assumption | change |
|---|---|---|
| The third cycle after a death was as slow as the first. | A route ends before the suspicion of 1.5 s does. It lasts 1.7 s from the last *news*, which travels slowly. | The suspicion lasts while the head is silent. |
| One failed message became ten, to heads three or four hops away. These failed in turn, and healthy heads became suspects. | Any known head is a good substitute. | The 5 nearest are. |
| 100 tracks of a corner missed their cycle, and every picture waited for them. | A radar with under 5 heads in reach is part of a small network. | Among 20 heads, a replica combines up to 0.4% of the tracks at once. Its own substitutes are the 8 nearest heads, and no longer any of 50. |
| A complete cycle stayed open for 60 ms more. | A substitute needs 150 ms. | Its receipt ends the wait. |
| In a burst of new tracks, a complete cycle closed at 465 ms. | Every arriving row is progress. Tentative rows leave late on purpose. | They do not postpone the closing. |

The first four changes together, on seed 601. They were not measured one by one. Closing times in ms:

| cycles | before | after |
|---|---|---|
| 3 dead heads, first five | 419, 211, 390, 201, 203 | 201, 175, 143, 143, 155 |
| a corner is cut off, first five | 336, 171, 323, 169, 289 | 257, 91, 98, 138, 114 |
| 15 dead heads, first eight | 609, 344, 575, 307, 260, 263, 216, 279 | 456, 189, 216, 204, 171, 129, 113, 169 |
| whole run: median and p99 of the track age | 162, 617 | 125, 463 |
| whole run: samples that miss their cycle, and MB on air a cycle | 0.117%, 7.4 | 0.043%, 6.1 |

## How long to wait

What remained was the cycle of the fault itself. Its last 2% of tracks take 200 ms longer than the rest, and
tracks that are cut off never come. A wait of t adds t to every track, and saves about 850 ms for each that arrives.

| option | result |
|---|---|
| Wait while reports arrive, and 420 ms if over 10% are missing | Right for a small or slow network. It stays as the default. |
| Close at the regular deadline whenever a token bucket covers the missing share | `failures` (seed 811): p99 187 ms, p99.9 1,099 ms, 0.18% deferred. `blackout` (812): 291 ms, 1,182 ms, 0.65%. It also cut off the reports for a lost gateway, 10% to 25% of the tracks, which arrive 50 ms later. |
| **The same, but wait 6 ms for each missing 1%, up to 90 ms, and while tracks arrive in bulk** | `failures` (821): p99 188 ms, p99.9 278 ms, 0.035% deferred, longest gap 1,190 ms. `blackout` (822): 287 ms, 327 ms, 0.018%. |

The last row also has the copies and link probes that the mesh gained in between. The bucket fills at 0.4% a cycle, so this rule alone can never defer the 1% that would put the p99 at a second.

`surge` (seed 831) has a p99 of 235 ms. Its slowest cycles are two of the filling corridor, in which heads hold new sources
until their rivals have arrived, and the one in which 5,000 targets end. `storm` (832, 70 cycles) has 185 ms.

## Not built

| option | why not |
|---|---|
| A deputy beside each head, which announces the death and takes the whole range | On paper its tracks arrive at 175 to 215 ms, and those of substitutes already do at 150 to 195. |
| Redirect all messages for a head at the first notice | A radar has one message for a head as a rule. |
| Replace a head after two missing load reports | An outage of a single link lasts as long. |

The first notice of a dead head reaches a radar after 60 ms, and the median one after 110 to 150 ms. [Failure notices](failure-detection.md) brought the median to under 50 ms, and were undone for their false verdicts.
