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

## A trace of each slow cycle

At b0aae58e, real processes closed the median cycle at 91 ms and the slowest ones at 122 to 181. A temporary trace of every track packet gave
the path of the report that closed each cycle, in the simulator and on real processes. The commit "Try heads nearer to the sink, and a replay
of the radio path" holds it. Nearly all cycles above 110 ms came from the end of the cold start or from a change of heads:

| cause | closed at, ms | change |
|---|---|---|
| One or two tracks whose rows the head had [deferred by mistake](bugs/redundant-row-defers-tentative-sources.md) | 114, 156, 181 | The uplink asks the combiner |
| A new head, or one with a smaller range, never reached its expected load. Each late report postponed its flush by 10 to 20 ms, until 65 to 75 ms | 105 to 135 | From 4 hops on, a head without slack flushes when under a tenth of its tracks have arrived in the time of a hop |
| The radio of a new head looked idle, so it got three copies of reports that were three times as long, for lack of bases | 105 to 135 | It advertises its expected load one cycle ahead |

### Gains

Simulated closing times from cycle 10 on, as mean / mean of the slowest tenth / slowest, in ms:

| | runs | before | after |
|---|---|---|---|
| the first two changes, which were not timed apart | seeds 101 to 105, 80 cycles | 78.3 / 112 / 156 | 76.5 / 94 / 121 |
| the third alone, in cycles with three new heads | replay, 50 cycles; the slowest fifth | 110 / 140 | 90 / 105 |
| all three | seeds 101 to 104, 96 cycles | 76.2 / 100 / 135 | 73.4 / 87 / 97 |
| all three | seeds 105 and 106 | not run | slowest 149 and 96 |

These builds had the rule of the flush at any distance from the sink. Bytes on air (3,980 against 4,010 kB) and the accuracy ratio (0.524 against 0.526) did not
change. In one pair of real runs on seed 101, the slowest close went from 181 to 127 ms, the p99 of the track age from 212 to 159, and the median close from 91 to 92.

The flush first applied to every head. `turn_beside_late_radars` then failed on 5 of 16 seeds against 1, because a head of three radars no longer
waited for one retransmission. So the rule needs over 10 reports. With that alone, the tests `all_heads_unreachable_1` and
`clumps_across_the_antimeridian_are_balanced` failed. The second had a root input of 1.152 against 1.148 and a limit of 1.15, from one more retest; the first was not traced.
Near the sink the rule gains nothing that matters and risks accuracy, so it now needs 4 hops, and both pass.

### What failed

A replay of one recorded cycle on the mesh alone takes 0.5 s a cycle, against 2 s for the simulator. Its radars send within 10 ms. Five geographies
of 20 to 30 cycles give a noise of about 1 ms in the mean and 3 ms in the slowest tenth.

| change | steady: mean / slowest tenth | with three new heads: mean / slowest fifth |
|---|---|---|
| **none** | 77.7 / 90 | 90 / 105 |
| at most two copies of long frames | 78.5 / 91 | |
| one frame at a time in the driver | 78.1 / 90 | |
| separate paths for the frames of a head; also with half the frame size | 77.8 / 89; 77.2 / 91 | 88 / 106 for the second |
| frames of 500 bytes | 77.3 / 88 | |
| longer links; less weight on the load of relays | 77.2 / 90; 77.5 / 90 | |
| far heads flush at 70% | 77.2 / 91 | |
| four copies of short frames, and supplements after 0.5 ms | 77.5 / 89 | |
| more copies of radar reports | 78.9 / 94 | |
| `SLACK_DISCOUNT` 0.3, for 14% more bytes | 76.7 / 86 | |
| one more copy in a retry, and a head ignores the load that it has already received | 78.1 / 92 | 91 / 107 |
| that, 0.25 for head reports only, and far heads ignore the load of gateways | 78.0 / 95 | 93 / 111 |
| that, and two next hops at the origin | 79.1 / 96 | 95 / 112 |
| fewer copies behind the link's own frames in flight | 79.0 / 94 | 89 / 101 |
| a new head also advertises a queue | 78.3 / 91 | 91 / 107 |
| far heads up to 20 km nearer to a root | 76.1 / 89 | 87 / 100 |
| *bound:* copies take half their airtime | 72.2 / 83 | 80 / 93 |
| *bound:* head rows of 1.6 bytes instead of 2.3, and bases for new heads | 74.0 / 85 | 79 / 92 |
| *bound:* 100 Mbit/s | 55.8 / 63 | 58 / 64 |

**Heads nearer to the sink** were built, in the commit above. The [earlier weights](clustering-head-placement.md#a-second-look-with-residual-reports) could hardly
move a head, since a hop towards the sink earned less than a hop from the range cost. Moving the target position instead saves 1.1 hops. At first it also moved the
corridor's heads away from their heavy radars, and one seed closed five cycles at 120 to 199 ms. With hotspots exempt, six seeds gave 71.9 / 88 / 110 against 75.0 / 93 / 149,
where one cycle makes the difference in the tail. That gain is small, and a head behind a gap costs far more, so it was not kept.

**Erasure coding** was not built. The first bound is its best case, 5 ms. A relay cannot compute parity before it has the second frame, and parity does not
give a frame the fastest of three delays, so I expect half of that.

### What stands in the way

The path of the closing report, as means in ms:

| | simulated | real, one host |
|---|---|---|
| the last radar has sent | 0 | 13 |
| its 2.6 hops to the head | 16 | 16 |
| timeouts there, and the head's wait | 5 | 9 |
| the head's 6.1 hops to a root | 42 | 43 |
| timeouts there | 9 | 10 |
| the backbone and the merge | 2 | 3 |
| **closed** | **73** | **94** |

- The limit of 47 ms has 8 hops and no head. Through a head the path has 8.7, and airtime adds 22 ms to it: a relay spends 12 ms on three copies of the two frames of a head.
  Every other balance of copies and timeouts above is within the noise.
- About 0.6% of the hops lose all three copies, against 0.16% for independent losses, and a cycle has about 250 such hops. A fifth of those links delivered nothing in that cycle. I suspect
  links at the edge of the reach for the others, whose estimate of quality is too noisy to show it.
- **A new table for a hotspot is the slowest cycle that remains.** On seed 105 seven heads sent reports without bases at once. A root radio with a low
  usual load got 142 kB instead of 24, with copies and needless retries, and the cycle closed at 149 ms without 476 tracks. Only a new head announces its load, and its relays and
  its gateway do not. Bases that are sent one cycle ahead would remove the burst itself: the second bound.
- On real processes, cycles 10 to 14 also waited for the grouping of new sources at a corridor head (127 ms), and for a route of 12 hops to a head that was one cycle old (113 ms).
