# The cold start on slow radios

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

No value keeps the promises on `narrowband`, and the seed matters more than the value. 24,000 leaves `reference` unpaced and forms `scale` well within the warm-up. Closing cycles at 730 ms so that labels leave sooner (146 doubles), and waiting three cycles for labels (99), changed nothing beyond the noise.

## What bounds it

At 2 Mbit/s a corridor radar needs over 180 ms to send its 5,100 unlabelled tracks, is often a head too, and relays. The pacing acts after that hop. Pacing at the radars, by strips that all radars share, would relieve it, but distorts the loads that heads are sized by. It was not tried.

## Earlier, on `reference`

Radars without a head first sent raw tracks to the root: 160,000 in each of two cycles, 41 MB on air, and 25 s of CPU in one call of the root merge. They now send nothing without a head for their first two lists.

## With real processes

See [merge-thread.md](merge-thread.md).
