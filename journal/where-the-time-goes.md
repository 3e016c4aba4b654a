# Where the time goes

## The question for several machines

On one host of 32 cores, the radars, five roots and the clients of `scale` take each other's cores, so
its track age measures the host. What are the phases of `reference`, `scale` and `capacity` when each
root has a machine of its own, and which phase is furthest from its limit?

## Method

16 virtual machines of 8 cores (AMD EPYC), with `up --root-hosts`: five for the roots, and eleven for
the radars, the generator and the clients. Tunnels with a round trip of about 2 ms join them, and use
their cores. The MTU is 60,000, which only the clients' TCP uses. chrony kept the clocks within 0.1 ms
RMS. Each run has 50 cycles, on the default disk. Speeds differ between such machines and between runs.

`trackmesh timing` makes the tables. Each process measures the time in which its event loop or a worker
runs (`computing`, which includes waiting for a core), its processor time, the time in which only a disk
task runs, and the airtime of its links. `waiting` is the rest, and a lower bound, since the links
overlap the computing.

## The limit

Calculated, for one source a target at 1.7 bytes a row, 10% loss, and no control traffic.

| ms | `reference` | `scale` | `capacity` | how |
|---|---|---|---|---|
| radio | 47 | 47 | 100 | 1.8% of the targets are 8 hops of 5.9 ms from a root. At 300,000 targets the five root radios of 10 Mbit/s need 90 ms, after two hops |
| root merge | 1 | 3 | 9 | 0.23 µs a row, on 8 cores |
| replication | 6 | 13 | 30 | a round trip of 4 ms, and 5.5 bytes a track to two followers at 1 Gbit/s |
| sync, and decoding at the client | 1 | 2 | 4 | 90 ns a track, on 8 cores |
| **limit** | **55** | **65** | **143** | |

## First table: commit c6d2650f

| | `reference` | `scale` | `capacity` |
|---|---|---|---|
| radars, targets, clients | 600; 20,000; 5 | 1,000; 100,000; 200 | 1,000; 300,000; 20 |
| seed | 31001 | 31002 | 31003 |
| track age p50 / p99, ms | 136 / 219 | 345 / 691 | a picture every 3.5 s, 2.7 s late, all stale |
| p99 over the limit | 4.0 | 10.6 | never forms |
| promises | held | formed in cycle 7; 1,764 sources unlisted in cycle 10 | not checked |

The run used this commit's change on top of 720449a9.

### `reference`

Milliseconds from the start of a cycle, as the median over the cycles:

| phase | nodes | half | 90% | last | slowest cycle | most often last |
|---|---|---|---|---|---|---|
| radar_reported | 600 | 4 | 9 | 26 | 87 | 488, in 11 of 40 cycles |
| head_reported | 53 | 36 | 49 | 60 | 152 | 141, in 8 of 40 cycles |
| head_report_arrived | 54 | 67 | 86 | 99 | 166 | 421, in 7 of 40 cycles |
| root_closed | 1 | 108 | 108 | 108 | 181 | 2, in 40 of 40 cycles |
| root_fused | 1 | 118 | 118 | 118 | 193 | 2, in 40 of 40 cycles |
| synced | 5 | 129 | 132 | 132 | 207 | 3, in 20 of 40 cycles |
| saved | 5 | 132 | 132 | 132 | 219 | 3, in 29 of 40 cycles |
| client_decoded | 5 | 136 | 137 | 137 | 223 | 7, in 22 of 40 cycles |

Mean milliseconds of one node:

| phase | nodes | start | duration | computing | CPU time | radio | backbone | disk | waiting |
|---|---|---|---|---|---|---|---|---|---|
| radar_reported | first 90% | 0.0 | 4.1 | 0.9 | 0.6 | 0.5 | 0.0 | 0.0 | 2.7 |
| radar_reported | last 10% | 0.0 | 14.6 | 5.6 | 3.0 | 1.4 | 0.0 | 0.0 | 8.1 |
| head_reported | first 90% | 0.0 | 36.5 | 12.8 | 10.6 | 14.1 | 0.0 | 2.2 | 8.7 |
| head_reported | last 10% | 0.0 | 59.1 | 22.1 | 15.0 | 20.8 | 0.0 | 3.7 | 15.5 |
| head_report_arrived | first 90% | 37.2 | 28.6 |  |  |  |  |  |  |
| head_report_arrived | last 10% | 52.6 | 43.5 |  |  |  |  |  |  |
| root_closed | first 90% | 0.0 | 114.6 | 51.5 | 82.0 | 15.4 | 1.1 | 0.0 | 47.7 |
| root_fused | first 90% | 114.6 | 8.4 | 8.3 | 22.2 | 0.6 | 0.0 | 0.0 | 0.0 |
| saved | first 90% | 123.0 | 13.5 | 9.0 | 15.3 | 0.3 | 2.4 | 1.1 | 1.0 |

### `scale`

| phase | nodes | half | 90% | last | slowest cycle | most often last |
|---|---|---|---|---|---|---|
| radar_reported | 1000 | 23 | 41 | 85 | 134 | 510, in 5 of 40 cycles |
| head_reported | 85 | 77 | 107 | 139 | 275 | 785, in 8 of 40 cycles |
| head_report_arrived | 86 | 111 | 148 | 187 | 316 | 323, in 13 of 40 cycles |
| root_closed | 1 | 232 | 232 | 232 | 397 | 2, in 40 of 40 cycles |
| root_fused | 1 | 251 | 251 | 251 | 534 | 2, in 40 of 40 cycles |
| synced | 5 | 283 | 305 | 305 | 613 | 3, in 34 of 40 cycles |
| saved | 5 | 306 | 332 | 332 | 662 | 3, in 30 of 40 cycles |
| client_decoded | 200 | 338 | 382 | 497 | 747 | 127, in 4 of 40 cycles |

| phase | nodes | start | duration | computing | CPU time | radio | backbone | disk | waiting |
|---|---|---|---|---|---|---|---|---|---|
| radar_reported | first 90% | 0.0 | 21.3 | 8.2 | 2.1 | 2.1 | 0.0 | 0.0 | 11.2 |
| radar_reported | last 10% | 0.0 | 53.8 | 25.8 | 3.3 | 3.0 | 0.0 | 0.0 | 25.2 |
| head_reported | first 90% | 0.0 | 80.2 | 46.1 | 20.8 | 39.7 | 0.0 | 1.4 | 4.5 |
| head_reported | last 10% | 0.0 | 134.6 | 99.7 | 26.3 | 65.5 | 0.0 | 0.4 | 4.4 |
| head_report_arrived | first 90% | 81.0 | 30.6 |  |  |  |  |  |  |
| head_report_arrived | last 10% | 127.3 | 47.5 |  |  |  |  |  |  |
| root_closed | first 90% | 0.0 | 239.5 | 159.4 | 492.1 | 94.6 | 6.6 | 0.0 | 4.0 |
| root_fused | first 90% | 239.5 | 33.3 | 33.3 | 103.8 | 5.5 | 0.2 | 0.0 | 0.0 |
| saved | first 90% | 272.8 | 38.0 | 36.7 | 65.4 | 5.6 | 13.6 | 0.0 | 0.0 |

### `capacity`

| phase | nodes | half | 90% | last | slowest cycle | most often last |
|---|---|---|---|---|---|---|
| radar_reported | 1000 | 78 | 136 | 285 | 662 | 1005, in 6 of 30 cycles |
| head_reported | 86 | 220 | 306 | 378 | 717 | 200, in 4 of 30 cycles |
| head_report_arrived | 91 | 292 | 424 | 577 | 903 | 2, in 7 of 30 cycles |
| root_closed | 1 | 1072 | 1072 | 1072 | 1501 | 2, in 9 of 9 cycles |
| root_fused | 1 | 2029 | 2029 | 2029 | 2720 | 2, in 9 of 9 cycles |
| synced | 5 | 2482 | 2510 | 2510 | 3065 | 5, in 5 of 9 cycles |
| saved | 5 | 2719 | 2904 | 2904 | 3338 | 3, in 6 of 9 cycles |
| client_decoded | 20 | 2641 | 2698 | 2729 | 3570 | 15, in 1 of 7 cycles |

| phase | nodes | start | duration | computing | CPU time | radio | backbone | disk | waiting |
|---|---|---|---|---|---|---|---|---|---|
| radar_reported | first 90% | 0.0 | 91.3 | 62.7 | 7.7 | 3.5 | 0.0 | 0.1 | 25.1 |
| radar_reported | last 10% | 0.0 | 213.5 | 161.1 | 15.3 | 4.8 | 0.0 | 0.1 | 47.7 |
| head_reported | first 90% | 0.0 | 237.4 | 155.2 | 42.2 | 72.2 | 0.0 | 2.2 | 26.7 |
| head_reported | last 10% | 0.0 | 366.8 | 264.5 | 57.0 | 111.5 | 0.0 | 1.0 | 32.3 |
| head_report_arrived | first 90% | 239.5 | 76.8 |  |  |  |  |  |  |
| head_report_arrived | last 10% | 349.6 | 144.7 |  |  |  |  |  |  |
| root_closed | first 90% | 0.0 | 1130.1 | 1129.6 | 4917.1 | 485.3 | 34.2 | 0.0 | 0.0 |
| root_fused | first 90% | 1130.1 | 1043.6 | 1043.6 | 4370.1 | 483.8 | 32.3 | 0.0 | 0.0 |
| saved | first 90% | 2173.8 | 316.4 | 316.4 | 886.1 | 110.2 | 93.6 | 0.0 | 0.0 |

### Why the last were last

- **Radars:** on `reference`, more work: the last tenth needs five times the processor time. On `scale` and
  `capacity` they wait for a core (26 ms computing for 3 ms of CPU time), because 91 radars share a
  machine. That is the test bed, and the next run needs more machines.
- **Heads** wait for the last of their radars, and the last tenth receives for half as long again.
- **Reports** travel for 29 ms, and the last tenth for 44: more hops, and retries. Those also left 15 ms later.
  Nothing computes for long on that way, so only fewer hops or earlier retries shorten it.
- **The root** is busy, and does not wait. On `scale` it closes 45 ms after the last report, and from there
  to the client take another 106 ms. On `capacity` one cycle costs it 10 s of CPU time on 8 cores.
- **The slowest cycles** of `reference` are 15 to 17 and 35 to 37, in which radars and heads are late. All radars
  synced a file at the start of every fifth cycle, and the event logs are on the same disks.

So the root has to do less, and the mesh has to coordinate differently. A profile of the radars and heads is flat:
no function has over 6% of the samples in the first 140 ms, and a head needs 7 to 11 ms of CPU time in all.

## Second table: commit 583ec684

After the root's parallel intake and codecs, the fast path of three sources, and the radars' sync in the
idle part of the cycle. 32 machines, of which 27 run the radars, and 45 cycles (`capacity`: 40). With more
machines than in the first table, the times of the radars and heads do not show the code's gain alone.

| | `reference` | `scale` | `capacity` |
|---|---|---|---|
| track age p50 / p99, ms | 127 / 203 | 291 / 542 | a picture every 4 s, 3.3 s late |
| promises | 3 doubles in cycles 10 and 11 | formed in cycle 5; 1 double in cycle 12 | not checked |

### `reference`

| phase | nodes | half | 90% | last | slowest cycle | most often last |
|---|---|---|---|---|---|---|
| radar_reported | 600 | 2 | 5 | 24 | 79 | 421, in 9 of 35 cycles |
| head_reported | 50 | 25 | 38 | 53 | 106 | 286, in 8 of 35 cycles |
| head_report_arrived | 51 | 56 | 76 | 92 | 143 | 286, in 7 of 35 cycles |
| root_closed | 1 | 102 | 102 | 102 | 146 | 2, in 35 of 35 cycles |
| root_fused | 1 | 110 | 110 | 110 | 169 | 2, in 35 of 35 cycles |
| synced | 5 | 118 | 124 | 124 | 212 | 3, in 15 of 35 cycles |
| saved | 5 | 121 | 123 | 123 | 210 | 5, in 12 of 35 cycles |
| client_decoded | 5 | 124 | 132 | 132 | 214 | 9, in 9 of 35 cycles |

| phase | nodes | start | duration | computing | CPU time | radio | backbone | disk | waiting |
|---|---|---|---|---|---|---|---|---|---|
| radar_reported | first 90% | 0.0 | 2.1 | 0.7 | 0.6 | 0.6 | 0.0 | 0.0 | 0.9 |
| radar_reported | last 10% | 0.0 | 9.3 | 3.6 | 2.3 | 1.0 | 0.0 | 0.0 | 4.9 |
| head_reported | first 90% | 0.0 | 25.3 | 7.4 | 7.2 | 10.7 | 0.0 | 0.0 | 7.4 |
| head_reported | last 10% | 0.0 | 47.3 | 12.2 | 9.0 | 14.9 | 0.0 | 0.0 | 20.5 |
| head_report_arrived | first 90% | 26.2 | 27.5 |  |  |  |  |  |  |
| head_report_arrived | last 10% | 37.4 | 47.5 |  |  |  |  |  |  |
| root_closed | first 90% | 0.0 | 107.4 | 40.1 | 52.4 | 14.8 | 1.0 | 0.0 | 52.6 |
| root_fused | first 90% | 107.4 | 8.2 | 8.1 | 14.0 | 0.3 | 0.0 | 0.0 | 0.1 |
| saved | first 90% | 115.7 | 15.3 | 7.8 | 12.0 | 0.4 | 2.7 | 2.5 | 2.3 |

### `scale`

| phase | nodes | half | 90% | last | slowest cycle | most often last |
|---|---|---|---|---|---|---|
| radar_reported | 1000 | 8 | 14 | 43 | 111 | 798, in 2 of 35 cycles |
| head_reported | 82 | 37 | 51 | 74 | 242 | 480, in 6 of 35 cycles |
| head_report_arrived | 84 | 71 | 96 | 130 | 296 | 798, in 8 of 35 cycles |
| root_closed | 1 | 178 | 178 | 178 | 353 | 2, in 35 of 35 cycles |
| root_fused | 1 | 211 | 211 | 211 | 439 | 2, in 35 of 35 cycles |
| synced | 5 | 247 | 251 | 251 | 483 | 5, in 13 of 35 cycles |
| saved | 5 | 256 | 273 | 273 | 486 | 5, in 14 of 35 cycles |
| client_decoded | 200 | 287 | 310 | 370 | 763 | 14, in 4 of 35 cycles |

| phase | nodes | start | duration | computing | CPU time | radio | backbone | disk | waiting |
|---|---|---|---|---|---|---|---|---|---|
| radar_reported | first 90% | 0.0 | 7.2 | 2.7 | 1.7 | 1.3 | 0.0 | 0.0 | 3.3 |
| radar_reported | last 10% | 0.0 | 21.4 | 7.7 | 2.9 | 2.2 | 0.0 | 0.0 | 11.7 |
| head_reported | first 90% | 0.0 | 36.6 | 14.7 | 12.3 | 22.2 | 0.0 | 0.0 | 2.7 |
| head_reported | last 10% | 0.0 | 64.3 | 24.2 | 15.3 | 28.4 | 0.0 | 0.1 | 13.9 |
| head_report_arrived | first 90% | 37.4 | 34.3 |  |  |  |  |  |  |
| head_report_arrived | last 10% | 57.4 | 65.0 |  |  |  |  |  |  |
| root_closed | first 90% | 0.0 | 189.1 | 129.1 | 204.9 | 74.4 | 4.3 | 0.0 | 9.4 |
| root_fused | first 90% | 189.1 | 40.7 | 40.4 | 70.2 | 6.1 | 0.2 | 0.0 | 0.0 |
| saved | first 90% | 229.8 | 40.5 | 37.6 | 57.5 | 6.2 | 17.3 | 0.6 | 0.0 |

- No radar or head of `reference` now waits for its disk, which took 2 to 4 ms of a head before. The p99 hardly
  fell, so the syncs were not its only cause.
- On `scale`, 157 ms pass from the last report to the median client. The leader uses 1.6 of its 8 cores meanwhile.
- A wrong guess: that the last clients of `scale` wait for TCP's retransmission timer. The leader had 14 timeouts in 1.3 million segments.
- On `capacity`, each close takes 1.7 s and 8.7 s of CPU time, and that never shrinks.

## A third run: commit 051f0ca1

On 32 other machines, with the leader's trace and profiler on, and without the checker. A radar took 2.2 ms of
CPU time against 1.7, so these machines were slower. On `scale` the last report arrived at 178 ms, the close was at
236, and half of the clients had the picture at 372. `capacity` reached 291,709 tracks by cycle 30, but they were
all stale: a picture every 3 s, with 4.4 s of CPU time in each close.

## A fourth run: commit c19b1c24

On 32 further machines, some of them slow: on 7 a node waited over 19 ms a cycle for a core, and on half under 4 ms.
The same radar was the last in over half of the cycles.

| | p50 / p99, ms | radars: half, 90%, last | last report | close | half of the clients | promises |
|---|---|---|---|---|---|---|
| `reference`, seed 31001 | 220 / 351 | 3, 16, 94 | 173 | 181 | 213 | held |
| `reference`, seed 31004 | 208 / 337 | 3, 11, 83 | 152 | 169 | 203 | held |
| `scale`, seed 31005 | 470 / 934 | 16, 59, 172 | 264 | 331 | 463 | 21 violations until cycle 11 |

A cycle waits for its slowest radars, so a few slow machines set the track age.

On one host of 32 cores, `up reference --duration-s 45` with the seeds 31011 to 31013, alternately. Every promise held.

| | p50, ms | p99, ms | MB on air | cores | largest radar, MB |
|---|---|---|---|---|---|
| 4375386 | 119, 117, 118 | 168, 198, 230 | 4.5 to 4.7 | 3.8 to 4.2 | 35 to 38 |
| c19b1c24 | 125, 117, 118 | 217, 201, 190 | 4.1 to 4.2 | 4.3 to 4.6 | 64 to 70 |

So the track age of `reference` has not improved. The last report still arrives at about twice the radio's limit, through
hops and retries, and the p99 is the slowest of 35 cycles.

## The final code: commit ba41cf69

The question for several machines: what are the p99 of `reference`, `scale` and `capacity` with each root on its own machine, also when
the leader's loses power at peak? And do the scenarios with a shared channel hold once the radars do not wait for the cores of one host?

Of 40 machines, the 32 fastest in a checksum test took part. The second question was a mistake: a shared channel needs all nodes on one
host. [figures.md](../docs/figures.md) has every run. The power loss meant for the leader of `scale` hit a follower, since another root had won that election.

| | limit, ms | p50 / p99 | p99 over the limit |
|---|---|---|---|
| `reference`, seed 52001 | 55 | 129 / 220 | 4.0 |
| `scale`, seed 52002 | 65 | 295 / 626 | 9.6 |
| `capacity`, seed 52009 | 143 | 735 / 1,123 | 7.9 |

### `reference`

| phase | nodes | half | 90% | last | slowest cycle | most often last |
|---|---|---|---|---|---|---|
| radar_reported | 600 | 2 | 4 | 26 | 59 | 605, in 14 of 35 cycles |
| head_reported | 50 | 28 | 41 | 55 | 93 | 173, in 8 of 35 cycles |
| head_report_arrived | 51 | 57 | 74 | 96 | 138 | 173, in 18 of 35 cycles |
| root_closed | 1 | 105 | 105 | 105 | 173 | 2, in 35 of 35 cycles |
| root_fused | 1 | 111 | 111 | 111 | 183 | 2, in 35 of 35 cycles |
| synced | 5 | 122 | 128 | 128 | 210 | 3, in 24 of 35 cycles |
| saved | 5 | 125 | 133 | 133 | 221 | 3, in 18 of 35 cycles |
| client_decoded | 5 | 129 | 141 | 141 | 227 | 7, in 17 of 35 cycles |

| phase | nodes | start | duration | computing | CPU time | radio | backbone | disk | waiting |
|---|---|---|---|---|---|---|---|---|---|
| radar_reported | first 90% | 0.0 | 2.0 | 0.7 | 0.6 | 0.5 | 0.0 | 0.0 | 0.8 |
| radar_reported | last 10% | 0.0 | 8.1 | 3.7 | 2.5 | 1.0 | 0.0 | 0.0 | 3.7 |
| head_reported | first 90% | 0.0 | 28.9 | 9.1 | 9.1 | 10.5 | 0.0 | 0.0 | 9.5 |
| head_reported | last 10% | 0.0 | 49.7 | 12.7 | 10.9 | 14.4 | 0.0 | 0.0 | 22.6 |
| head_report_arrived | first 90% | 29.7 | 25.4 |  |  |  |  |  |  |
| head_report_arrived | last 10% | 42.4 | 44.6 |  |  |  |  |  |  |
| root_closed | first 90% | 0.0 | 109.6 | 41.0 | 61.1 | 18.7 | 1.0 | 0.0 | 49.9 |
| root_fused | first 90% | 109.6 | 6.3 | 6.2 | 17.0 | 0.4 | 0.0 | 0.0 | 0.0 |
| saved | first 90% | 115.9 | 13.6 | 7.5 | 14.1 | 0.3 | 2.5 | 1.0 | 2.6 |

### `scale`

| phase | nodes | half | 90% | last | slowest cycle | most often last |
|---|---|---|---|---|---|---|
| radar_reported | 1000 | 10 | 25 | 92 | 218 | 939, in 2 of 35 cycles |
| head_reported | 84 | 57 | 86 | 121 | 269 | 424, in 4 of 35 cycles |
| head_report_arrived | 85 | 89 | 128 | 170 | 317 | 399, in 4 of 35 cycles |
| root_closed | 1 | 202 | 202 | 202 | 399 | 1, in 35 of 35 cycles |
| root_fused | 1 | 227 | 227 | 227 | 480 | 1, in 35 of 35 cycles |
| synced | 5 | 247 | 257 | 257 | 535 | 3, in 30 of 35 cycles |
| saved | 5 | 257 | 270 | 270 | 644 | 3, in 26 of 35 cycles |
| client_decoded | 200 | 290 | 319 | 442 | 753 | 180, in 3 of 35 cycles |

| phase | nodes | start | duration | computing | CPU time | radio | backbone | disk | waiting |
|---|---|---|---|---|---|---|---|---|---|
| radar_reported | first 90% | 0.0 | 10.0 | 4.0 | 2.3 | 1.8 | 0.0 | 0.0 | 4.5 |
| radar_reported | last 10% | 0.0 | 41.6 | 17.1 | 5.2 | 3.0 | 0.0 | 0.0 | 21.6 |
| head_reported | first 90% | 0.0 | 59.0 | 29.1 | 21.5 | 30.1 | 0.0 | 0.0 | 5.1 |
| head_reported | last 10% | 0.0 | 110.3 | 66.8 | 29.7 | 46.9 | 0.0 | 0.0 | 8.7 |
| head_report_arrived | first 90% | 59.6 | 28.5 |  |  |  |  |  |  |
| head_report_arrived | last 10% | 105.1 | 45.4 |  |  |  |  |  |  |
| root_closed | first 90% | 0.0 | 214.9 | 129.3 | 311.5 | 75.1 | 4.8 | 0.0 | 17.3 |
| root_fused | first 90% | 214.9 | 23.7 | 23.6 | 75.4 | 1.5 | 0.1 | 0.0 | 0.0 |
| saved | first 90% | 238.7 | 29.5 | 27.7 | 60.7 | 2.2 | 13.4 | 0.0 | 0.0 |

### `capacity`

| phase | nodes | half | 90% | last | slowest cycle | most often last |
|---|---|---|---|---|---|---|
| radar_reported | 1000 | 26 | 56 | 201 | 525 | 1003, in 9 of 40 cycles |
| head_reported | 83 | 96 | 151 | 250 | 740 | 546, in 10 of 40 cycles |
| head_report_arrived | 96 | 143 | 223 | 297 | 810 | 571, in 9 of 40 cycles |
| root_closed | 1 | 457 | 457 | 457 | 709 | 2, in 40 of 40 cycles |
| root_fused | 1 | 522 | 522 | 522 | 818 | 2, in 40 of 40 cycles |
| synced | 5 | 660 | 710 | 710 | 926 | 3, in 40 of 40 cycles |
| saved | 5 | 689 | 740 | 740 | 959 | 3, in 39 of 40 cycles |
| client_decoded | 20 | 731 | 756 | 865 | 1290 | 5, in 32 of 40 cycles |

| phase | nodes | start | duration | computing | CPU time | radio | backbone | disk | waiting |
|---|---|---|---|---|---|---|---|---|---|
| radar_reported | first 90% | 0.0 | 25.8 | 15.0 | 5.3 | 2.0 | 0.0 | 0.0 | 9.0 |
| radar_reported | last 10% | 0.0 | 106.3 | 62.9 | 9.8 | 3.9 | 0.0 | 0.2 | 39.4 |
| head_reported | first 90% | 0.0 | 98.4 | 47.8 | 30.8 | 35.5 | 0.0 | 0.0 | 19.3 |
| head_reported | last 10% | 0.0 | 211.2 | 135.1 | 44.1 | 57.2 | 0.0 | 0.0 | 32.8 |
| head_report_arrived | first 90% | 99.1 | 44.4 |  |  |  |  |  |  |
| head_report_arrived | last 10% | 204.9 | 69.2 |  |  |  |  |  |  |
| root_closed | first 90% | 0.0 | 488.5 | 358.7 | 1072.1 | 239.5 | 15.0 | 0.1 | 0.9 |
| root_fused | first 90% | 488.5 | 65.9 | 65.9 | 232.1 | 19.9 | 1.1 | 0.0 | 0.0 |
| saved | first 90% | 554.4 | 110.3 | 110.1 | 253.4 | 32.7 | 48.2 | 0.0 | 0.0 |

### What stands in the way

- **`reference`:** the last report arrives at 96 ms against the radio's 47. The last tenth of the heads wait 23 ms for their radars, and their
  reports travel for 45. From the close to the median client take another 24 ms, against 8. The slowest cycle was cycle 10, which closed 36 ms after its last first report.
- **`scale`:** radars and heads wait for a core (67 ms computing for 30 ms of CPU time), and 120 ms pass from the last report to the median client. The last
  clients decode 150 ms after the median, and up to 400 in the slowest cycles; that is not traced.
- **`capacity`:** the leader is busy. It closes 160 ms after the last report, and saving takes another 230.

## After the first bug fixes: commit b0aae58e

The question for several machines: what have the bug fixes since c7adeaa added to each phase of `scale` and `capacity`, when each root has a machine of its own?

26 machines of 8 cores, the faster ones of 32, whose speeds in a checksum test still differed by a factor of 2.4. `reference` ran on one quiet host of 32 cores.

| | cycles, seed | limit, ms | p50 / p99 | formed in | violations |
|---|---|---|---|---|---|
| `reference`, one host | 70, 91001 | 55 | 108 / 182 | 3 | none |
| `scale`, one host, 13.0 cores | 35, 91002 | | 393 / 832 | 7 | 7, until cycle 11 |
| `scale` | 40, 91003 | 65 | 373 / 792 | 6 | 1, in cycle 10 |
| `capacity` | 42, 91004 | 143 | 1,042 / 4,307 | 18 | 480,000, nearly all late tracks and unlisted sources; 5 doubles, a changed ID, 3 wrong ages |

### `reference`

| phase | nodes | half | 90% | last | slowest cycle | most often last |
|---|---|---|---|---|---|---|
| radar_reported | 600 | 9 | 15 | 20 | 29 | 484, in 4 of 60 cycles |
| head_reported | 50 | 31 | 40 | 47 | 82 | 137, in 6 of 60 cycles |
| head_report_arrived | 50 | 57 | 71 | 82 | 123 | 602, in 5 of 60 cycles |
| root_closed | 1 | 90 | 90 | 90 | 155 | 1, in 60 of 60 cycles |
| root_fused | 1 | 95 | 95 | 95 | 162 | 1, in 60 of 60 cycles |
| synced | 5 | 101 | 103 | 103 | 170 | 3, in 60 of 60 cycles |
| saved | 5 | 104 | 106 | 106 | 186 | 3, in 44 of 60 cycles |
| client_decoded | 5 | 108 | 110 | 110 | 194 | 2, in 15 of 60 cycles |

| phase | nodes | start | duration | computing | CPU time | radio | backbone | disk | waiting |
|---|---|---|---|---|---|---|---|---|---|
| radar_reported | first 90% | 0.0 | 8.2 | 0.9 | 0.6 | 0.8 | 0.0 | 0.0 | 6.6 |
| radar_reported | last 10% | 0.0 | 16.6 | 1.6 | 0.9 | 1.1 | 0.0 | 0.0 | 13.9 |
| head_reported | first 90% | 0.0 | 31.2 | 9.1 | 6.9 | 12.5 | 0.0 | 0.0 | 9.8 |
| head_reported | last 10% | 0.0 | 44.8 | 9.1 | 7.9 | 15.3 | 0.0 | 0.0 | 20.5 |
| head_report_arrived | first 90% | 32.0 | 23.1 |  |  |  |  |  |  |
| head_report_arrived | last 10% | 35.9 | 42.1 |  |  |  |  |  |  |
| root_closed | first 90% | 0.0 | 92.3 | 38.8 | 57.7 | 16.6 | 0.9 | 0.0 | 36.8 |
| root_fused | first 90% | 92.3 | 5.9 | 5.8 | 14.2 | 0.5 | 0.0 | 0.0 | 0.1 |
| saved | first 90% | 98.1 | 9.0 | 4.9 | 10.9 | 0.1 | 2.4 | 0.5 | 1.2 |

### `scale`

| phase | nodes | half | 90% | last | slowest cycle | most often last |
|---|---|---|---|---|---|---|
| radar_reported | 1000 | 14 | 39 | 131 | 313 | 640, in 2 of 30 cycles |
| head_reported | 80 | 74 | 108 | 160 | 324 | 387, in 7 of 30 cycles |
| head_report_arrived | 81 | 105 | 150 | 199 | 389 | 744, in 10 of 30 cycles |
| root_closed | 1 | 276 | 276 | 276 | 517 | 2, in 30 of 30 cycles |
| root_fused | 1 | 291 | 291 | 291 | 562 | 2, in 30 of 30 cycles |
| synced | 5 | 317 | 325 | 325 | 683 | 3, in 18 of 30 cycles |
| saved | 5 | 337 | 341 | 341 | 772 | 3, in 14 of 30 cycles |
| client_decoded | 200 | 371 | 402 | 534 | 1081 | 164, in 3 of 30 cycles |

| phase | nodes | start | duration | computing | CPU time | radio | backbone | disk | waiting |
|---|---|---|---|---|---|---|---|---|---|
| radar_reported | first 90% | 0.0 | 14.6 | 5.1 | 2.3 | 2.0 | 0.0 | 0.0 | 7.7 |
| radar_reported | last 10% | 0.0 | 65.5 | 24.0 | 4.8 | 3.8 | 0.0 | 0.0 | 37.7 |
| head_reported | first 90% | 0.0 | 76.0 | 31.3 | 20.5 | 32.0 | 0.0 | 0.0 | 15.3 |
| head_reported | last 10% | 0.0 | 138.1 | 76.6 | 27.3 | 49.6 | 0.0 | 0.1 | 20.4 |
| head_report_arrived | first 90% | 76.9 | 29.7 |  |  |  |  |  |  |
| head_report_arrived | last 10% | 130.3 | 47.2 |  |  |  |  |  |  |
| root_closed | first 90% | 0.0 | 281.6 | 170.2 | 398.1 | 79.1 | 5.1 | 0.0 | 38.4 |
| root_fused | first 90% | 281.6 | 27.8 | 27.7 | 81.4 | 3.2 | 0.2 | 0.0 | 0.0 |
| saved | first 90% | 309.4 | 39.6 | 37.6 | 79.0 | 6.3 | 16.9 | 0.0 | 0.0 |

### `capacity`

| phase | nodes | half | 90% | last | slowest cycle | most often last |
|---|---|---|---|---|---|---|
| radar_reported | 1000 | 35 | 72 | 213 | 1285 | 178, in 2 of 22 cycles |
| head_reported | 86 | 113 | 189 | 235 | 1274 | 784, in 4 of 22 cycles |
| head_report_arrived | 93 | 175 | 257 | 355 | 1559 | 784, in 3 of 22 cycles |
| root_closed | 1 | 677 | 677 | 677 | 1418 | 1, in 20 of 20 cycles |
| root_fused | 1 | 730 | 730 | 730 | 1878 | 1, in 20 of 20 cycles |
| synced | 5 | 825 | 878 | 878 | 2218 | 3, in 14 of 20 cycles |
| saved | 5 | 853 | 898 | 898 | 2322 | 3, in 11 of 20 cycles |
| client_decoded | 20 | 895 | 960 | 1206 | 5078 | 6, in 4 of 20 cycles |

| phase | nodes | start | duration | computing | CPU time | radio | backbone | disk | waiting |
|---|---|---|---|---|---|---|---|---|---|
| radar_reported | first 90% | 0.0 | 34.5 | 20.3 | 5.3 | 2.3 | 0.0 | 0.0 | 12.2 |
| radar_reported | last 10% | 0.0 | 125.7 | 75.3 | 9.2 | 5.6 | 0.0 | 0.7 | 44.3 |
| head_reported | first 90% | 0.0 | 123.9 | 60.0 | 30.4 | 39.5 | 0.0 | 0.0 | 28.9 |
| head_reported | last 10% | 0.0 | 268.9 | 152.3 | 41.8 | 59.8 | 0.0 | 0.0 | 67.6 |
| head_report_arrived | first 90% | 125.8 | 66.1 |  |  |  |  |  |  |
| head_report_arrived | last 10% | 252.2 | 120.5 |  |  |  |  |  |  |
| root_closed | first 90% | 0.0 | 861.4 | 813.7 | 2678.0 | 359.5 | 74.0 | 0.0 | 0.0 |
| root_fused | first 90% | 861.4 | 170.2 | 170.1 | 608.4 | 42.9 | 3.4 | 0.0 | 0.0 |
| saved | first 90% | 1031.7 | 123.3 | 123.3 | 372.2 | 19.5 | 64.2 | 0.0 | 0.0 |

### Why the last were last

- **`reference`:** all 32 cores are busy for the first 30 ms, so a radar waits 7 ms for 0.6 ms of work. The last report arrives at 82 ms, and the slowest cycle closed at 155.
- **`scale`:** the close comes 77 ms after the last first report, against 32 at c7adeaa on other machines. Cycles 10 to 15 still do the work of the start, and set the p99.
  The [last clients](cost-of-changing-node.md) changed their node, or copied their picture.
- **`capacity`:** the pictures were 2 to 6 s late until cycle 27. After that the leader computes without a pause until it closes at 670 ms, although the last report is there at 310.

## After the speed work

The questions for several machines: what are the p99 of `scale` and `capacity` beside those of c7adeaa on the same machines, and what does the loss of the leader's machine cost under `scale`?

40 machines of 8 cores, the fastest of 46. [figures.md](../docs/figures.md#beside-the-release-c7adeaa) has the commit and every run. The tables are of the second seed.

### `reference`, one host

| phase | nodes | half | 90% | last | slowest cycle | c7adeaa: last | slowest cycle |
|---|---|---|---|---|---|---|---|
| radar_reported | 600 | 9 | 18 | 31 | 48 | 36 | 65 |
| head_reported | 54 | 34 | 43 | 50 | 81 | 59 | 95 |
| head_report_arrived | 55 | 61 | 78 | 90 | 117 | 98 | 131 |
| root_closed | 1 | 96 | 96 | 96 | 124 | 106 | 166 |
| root_fused | 1 | 99 | 99 | 99 | 126 | 113 | 172 |
| synced | 5 | 106 | 107 | 107 | 135 | 122 | 181 |
| saved | 5 | 108 | 109 | 109 | 137 | 124 | 186 |
| client_decoded | 5 | 111 | 111 | 111 | 140 | 127 | 188 |

### `scale`

| phase | nodes | half | 90% | last | slowest cycle | most often last |
|---|---|---|---|---|---|---|
| radar_reported | 1000 | 6 | 13 | 50 | 94 | 504, in 3 of 35 cycles |
| head_reported | 84 | 44 | 62 | 94 | 190 | 444, in 4 of 35 cycles |
| head_report_arrived | 85 | 73 | 103 | 136 | 365 | 322, in 4 of 35 cycles |
| root_closed | 1 | 182 | 182 | 182 | 379 | 2, in 35 of 35 cycles |
| root_fused | 1 | 190 | 190 | 190 | 389 | 2, in 35 of 35 cycles |
| synced | 5 | 209 | 214 | 214 | 426 | 5, in 23 of 35 cycles |
| saved | 5 | 212 | 219 | 219 | 435 | 5, in 15 of 35 cycles |
| client_decoded | 200 | 242 | 257 | 295 | 501 | 93, in 5 of 35 cycles |

| phase | nodes | start | duration | computing | CPU time | radio | backbone | disk | waiting |
|---|---|---|---|---|---|---|---|---|---|
| radar_reported | first 90% | 0.0 | 5.6 | 2.2 | 1.6 | 1.8 | 0.0 | 0.0 | 2.0 |
| radar_reported | last 10% | 0.0 | 21.0 | 8.1 | 3.2 | 2.7 | 0.0 | 0.0 | 10.3 |
| head_reported | first 90% | 0.0 | 45.2 | 17.3 | 15.2 | 31.7 | 0.0 | 0.0 | 2.8 |
| head_reported | last 10% | 0.0 | 79.7 | 30.6 | 20.2 | 45.4 | 0.0 | 0.0 | 12.8 |
| head_report_arrived | first 90% | 46.1 | 27.4 |  |  |  |  |  |  |
| head_report_arrived | last 10% | 71.5 | 52.9 |  |  |  |  |  |  |
| root_closed | first 90% | 0.0 | 205.4 | 128.2 | 286.7 | 100.6 | 6.2 | 0.0 | 7.6 |
| root_fused | first 90% | 205.4 | 9.0 | 8.9 | 44.1 | 1.0 | 0.0 | 0.0 | 0.0 |
| saved | first 90% | 214.4 | 22.5 | 13.2 | 33.5 | 1.8 | 9.7 | 1.7 | 0.2 |

### `capacity`

| phase | nodes | half | 90% | last | slowest cycle | most often last |
|---|---|---|---|---|---|---|
| radar_reported | 1000 | 11 | 22 | 74 | 121 | 997, in 1 of 20 cycles |
| head_reported | 81 | 53 | 78 | 104 | 159 | 787, in 5 of 20 cycles |
| head_report_arrived | 82 | 96 | 141 | 177 | 259 | 635, in 4 of 20 cycles |
| root_closed | 1 | 286 | 286 | 286 | 453 | 1, in 20 of 20 cycles |
| root_fused | 1 | 298 | 298 | 298 | 468 | 1, in 20 of 20 cycles |
| synced | 5 | 349 | 393 | 393 | 526 | 5, in 14 of 20 cycles |
| saved | 5 | 355 | 389 | 389 | 528 | 5, in 14 of 20 cycles |
| client_decoded | 20 | 372 | 393 | 408 | 556 | 16, in 5 of 20 cycles |

| phase | nodes | start | duration | computing | CPU time | radio | backbone | disk | waiting |
|---|---|---|---|---|---|---|---|---|---|
| radar_reported | first 90% | 0.0 | 10.6 | 5.0 | 3.1 | 1.8 | 0.0 | 0.0 | 4.1 |
| radar_reported | last 10% | 0.0 | 34.3 | 17.1 | 5.8 | 2.9 | 0.0 | 0.0 | 14.5 |
| head_reported | first 90% | 0.0 | 53.3 | 23.5 | 19.3 | 30.9 | 0.0 | 0.0 | 3.7 |
| head_reported | last 10% | 0.0 | 89.8 | 38.1 | 22.5 | 40.5 | 0.0 | 0.0 | 15.9 |
| head_report_arrived | first 90% | 54.8 | 37.4 |  |  |  |  |  |  |
| head_report_arrived | last 10% | 76.4 | 82.9 |  |  |  |  |  |  |
| root_closed | first 90% | 0.0 | 306.8 | 224.6 | 625.4 | 193.2 | 13.4 | 0.0 | 0.0 |
| root_fused | first 90% | 306.8 | 15.3 | 15.2 | 76.3 | 2.5 | 0.2 | 0.0 | 0.0 |
| saved | first 90% | 322.2 | 49.4 | 43.5 | 107.3 | 12.8 | 33.4 | 0.4 | 0.0 |

### The remaining milliseconds

The median cycle, and the limit in brackets.

| stage | `reference` | `scale` | `capacity` | changes and their gains |
|---|---|---|---|---|
| until the last head's first report | 90 (47) | 136 (47) | 177 (100) | [radars and heads](processor-time-of-radars.md), [the radio path](slowest-cycles.md) |
| from there to the close | 6 (0) | 46 (0) | 109 (0) | |
| close to fused | 3 (1) | 8 (3) | 12 (9) | [the root merge](from-report-to-picture.md) |
| fused to saved | 9 (6) | 22 (13) | 57 (30) | [saving](saving-a-picture.md) |
| saved to the median client | 3 (1) | 30 (2) | 17 (4) | [clients](cost-of-changing-node.md) |

### What stands in the way

- **`reference`:** the radio path takes 43 ms more than its limit. All 32 cores are busy for the first 30 ms, and airtime on the hops costs 22. The slowest cycle closes 17 to 52 ms after the median one.
- **`scale`:** the p99 has not improved. The way from the close to `saved` has shrunk from 67 to 30 ms, but the close is no earlier, and its p99 is 353 to 410 against 231 to 379.
  The slowest cycles are mostly 10 to 12. The radars send 8 to 17% more bytes than with c7adeaa, which they already did at b0aae58e; that is not traced.
  In two runs over twice as many tracks missed their picture. The [failure notices](failure-detection.md#the-cost-under-repeated-stalls) are a suspect.
- **`scale` on one host** needs 13 cores on a fast host, and did not recover from its start within 35 cycles on a slow one. [The start](time-to-form.md) takes 26 to 31.
- **`capacity`:** the leader computes for 225 of the 307 ms before its close. In a traced run of f71eecc5, taking in the reports took 210 to 250 ms of each cycle.
- **The test bed** changed too: it now touches as much memory as a root uses before the run. That was not timed alone.
