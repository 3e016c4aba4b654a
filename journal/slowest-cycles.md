# The slowest cycles of `reference`

## Problem

With real processes on 32 cores, `up reference --duration-s 35` had a p99 of 119 to 149 ms on six seeds, and a median of 110 to 118.
Heads flush at 35 ms against 18 simulated, which is most of the gap to the simulator. The slowest cycle was always one of 10 to 12.
Simulated traces show a loop there: timeouts after the cold start raise the gateways' arrival times, which removes
[copies](mesh-slack.md) (1.5 a hop in cycle 10, later 2.0) and causes more timeouts. Most slow cycles wait for a full frame of a
first report, so closing without the last 20 tracks would gain little.

## Options

Mean simulated closing time in ms, seeds 701 to 706. Differences under about 3 ms are noise.

| change | cycles 7 to 9 | 10 to 14 | 15 to 19 |
|---|---|---|---|
| none | 101 | 86 | 81 |
| the arrival time is at most 1.2 times the median | 92 | 85 | 82 |
| the deadline of the slack times 0.8 | 92 | 84 | 80 |
| `SLACK_DISCOUNT` 0.25 | 93 | 84 | 80 |
| that, and `FREE_LOAD` 0.9 | 97 | 83 | 79 |
| late packets ignore the load of gateways | 109 | 84 | 80 |
| that, and `SLACK_DISCOUNT` 0.25 | 107 | 90 | 86 |
| copies of head reports are sent on a busy radio too | 105 | 88 | 81 |
| `RADAR_REPORT_RELEVANCE` 0.03 | 106 | 89 | 83 |
| `RADAR_REPORT_RELEVANCE` 1 | 123 | 87 | 80 |

On two seeds, a load estimate that falls at once and an optimistic cost for new links gained nothing. With real processes, a
relevance of 0.01 left the heads' flush at 35 ms, so the CPU time of those copies is not its cause.

The best candidate limits the sample in `ArrivalMeter::finish_cycle` to 1.25 times the median. With real processes, alternately on
seeds 9820 to 9822, the p99 went from 134, 140 and 135 ms to 132, 136 and 125, for 6% more bytes. 145 of the first 150 seeds
of `trackmesh search` passed against 149, and one of three runs of `narrowband` broke `exactly_once` (seed 712). About 4.5% of
all seeds failed at that time, and which ones moves with any change of timing, so 149 was the outlier.

It was adopted after a comparison on fresh seeds, simulated for 25 cycles. Every promise held in all 14 runs.

| scenario | seeds | p99 without, ms | with | kB a cycle |
|---|---|---|---|---|
| `reference` | 52001 to 52004 | 105, 107, 109, 99 | 93, 92, 105, 90 | 4,150 to 4,430 |
| `storm` | 52001 | 144 | 121 | 4,980 to 5,510 |
| `narrowband` | 52001 | 301 | 287 | 3,620 to 3,630 |
| `shared-channel` | 52001 | 207 | 221 | 3,550 to 3,630 |
