# The link layer on a shared channel

## Problem

On one frequency `reference` took three times as long, and at 2 Mbit/s it collapsed into hundreds of heads.

Figures are simulated, for 4 seeds unless stated. Times are picture delays in ms, as the mean and the mean of the slowest tenth.
Their noise is about 2 and 6 ms on `reference`, and 10 and 25 ms on `shared-channel`. Compare rows only within a table.
All runs sent every source in every cycle, and every radar exchanged a request and a reply with the root.

## Where the airtime goes

One steady cycle of `reference` before this work, from a trace of every frame. The clique is the busiest set of senders
that all hear each other: 19 nodes at the corridor.

| kB | network | clique |
|---|---|---|
| radar reports, first attempts on all hops (391 kB of payload, 1.9 hops) | 689 | 169 |
| head reports, first attempts (85 kB, 4.1 hops) | 383 | 32 |
| copies of both | 643 | 59 |
| retries of both; 43% of their bytes had already arrived | 158 | 32 |
| requests, replies and clustering messages | 610 | 36 |
| 68 bytes for each of 11,700 frames with messages | 794 | 55 |
| 11,300 acknowledgements alone | 871 | 64 |
| beacons | 435 | 24 |
| all, with the small rest | 4,740 | 487 |

## Roofline

With every source sent, no copy, no acknowledgement, no beacon and no control message, but 10% loss:

| | reports | frame overhead | with loss | at 10 Mbit/s | at 2 Mbit/s |
|---|---|---|---|---|---|
| network | 1,072 kB | 289 kB | 1,510 kB | | |
| clique | 201 kB | about 22 kB | 248 kB | 198 ms | 990 ms |

Four more hops to the root add 27 ms. So no link layer reaches 1.5 MB, or 180 ms on `shared-channel`: fewer sources must report.
The link layer can remove the collapse, and a fifth of the delay.

## The collapse

Each backlogged sender kept 6 to 15 ms of frames in its driver, so every frame of a clique waited for up to 19 times that. Beacons
missed their turns, claims aged, nodes asked for the sink, every neighbour answered, and the answers filled the channel.

`shared-narrowband`, cycles 20 to 35:

| | control frames a cycle | control kB | heads | change share |
|---|---|---|---|---|
| before (2 seeds) | 23,683 | 5,642 | 199 | 0.152 |
| **all changes** | 558 | 81 | 32 | 0.006 |
| without the allowance for hello waits | 1,087 | 205 | 31 | 0.041 |
| without one frame at a time | 1,156 | 154 | 37 | 0.121 |
| allowance of 10 times the wait, not 3 | 670 | 82 | 32 | 0.018 |

The same with a quarter of the targets, which fills the clique to 96%:

| | tracks deferred | kB a cycle | acknowledgement frames |
|---|---|---|---|
| before | 43% | 5,711 | 8,801 |
| **all changes** | 7.5% | 3,003 | 5,121 |
| without one frame at a time and its backoff | 14% | 3,346 | 5,429 |
| without the backoff, and acknowledgements held half as long | 18% | 3,023 | 5,741 |
| relayed packets back off too, by one wait | 17% | 2,962 | 5,083 |
| without block acknowledgements | 9.9% | 3,093 | 7,652 |
| without heartbeats | 7.1% | 3,034 | 5,050 |
| timeouts of 2 waits, not 2.8 | 7.6% | 3,078 | 5,047 |
| beacons start later by the wait upstream (kept) | 7.2% | 2,983 | 5,141 |

Priority for packets that have already used airtime matters most. With equal shares, relays starve and first hops are wasted.

On `shared-channel` the clique's own reports dominate, and the gains are small:

| first 28 or 36 cycles, with the end of the cold start | mean / slowest tenth | kB |
|---|---|---|
| before (36 cycles) | 389 / 685 | 4,963 |
| one frame at a time, block acknowledgements, timeouts from the frame's own wait | 347 / 581 | 4,488 |
| the same with the old driver queue | 372 / 583 | 4,655 |
| the same without block acknowledgements | 360 / 636 | 4,527 |

| from cycle 18 | mean / slowest tenth |
|---|---|
| no backoff | 310 / 360 |
| backoff of 3 waits | 301 / 373 |
| backoff of 6 waits, acknowledgements held for a whole wait | 298 / 358 |
| backoff of 3 waits for all packets | 318 / 376 |

A backoff of 4 was kept. Block acknowledgements are used only under contention: with separate channels a broadcast occupies
about 40 radios that a unicast would leave free.

## Parity against copies

The commit "Protect frames with XOR parity in place of copies" sends the XOR of up to four frames of a link when the radio is idle.
`reference`:

| | mean / slowest tenth | kB |
|---|---|---|
| **copies** | 104 / 126 | 4,830 |
| parity | 106 / 136 | 5,015 |
| copies, none for first attempts of radar reports | 106 / 135 | 4,668 |
| parity, none for them | 111 / 143 | 4,866 |
| the same, with parity for radar reports in groups of two or more | 107 / 133 | 4,990 |
| the same, with groups held open for 2.5 ms | 110 / 139 | 4,895 |

The guess was that parity halves the redundancy. But a radar sends a head one or two frames, and a relay forwards each frame at once,
so groups rarely form, and the parity of one frame is a copy with a longer header. An erasure code would need still longer groups.

## Beacons

| `reference` | beacon kB |
|---|---|
| before | 441 |
| link reports of 2 bytes, not 4, and heartbeats | 330 |

With a quarter of the targets on 2 Mbit/s, short reports alone took 470 kB to 406, and heartbeats then to 340. Trickle's silence was
not built: the detection of jamming and of one-way cuts needs a frame of each neighbour twice a second, and a cut has 3 s in all.
Leaving the session and the receiver out of the header of acknowledgements would save 2% by calculation, and was not built.

## The tail of `reference`

Of the head reports over 300 bytes, the slowest 5% start at 31 ms, take 5.4 hops of 7 ms, and meet 0.9 retries of 20 ms more.
Half of those retries are on hops that had no copy, because a radio was busy. More redundancy there only moves the queue:

| | mean / slowest tenth | kB |
|---|---|---|
| **unchanged** | 105 / 135 | 4,581 |
| copies exactly for reports that would arrive after 42 ms | 106 / 128 | 4,598 |
| the same, with a third copy after 60 ms | 108 / 137 | 4,808 |
| the same, with a second path after 55 ms | 110 / 139 | 5,009 |
| timeouts of tracks 2 ms longer | 105 / 130 | 4,385 |

| | mean / slowest tenth | kB |
|---|---|---|
| **unchanged** | 102 / 123 | 4,676 |
| timeouts of tracks 3 ms shorter | 116 / 151 | 6,213 |
| no second acknowledgement | 103 / 126 | 4,745 |
| no copies on short paths | 104 / 126 | 4,516 |

| | mean / slowest tenth | kB |
|---|---|---|
| **unchanged** | 102 / 120 | 4,547 |
| timeouts of tracks 2 ms longer; all rows below have this too | 103 / 125 | 4,345 |
| no copy on a last hop | 104 / 125 | 4,248 |
| no copy of any radar report, and a second acknowledgement only above 600 bytes | 108 / 134 | 4,113 |
| no copy of any first attempt | 119 / 145 | 3,993 |
| the root closes as soon as 99.5% of the tracks are in | 101 / 120 | 4,353 |
| the same, and heads report at 75% of their load; accuracy ratio 0.55, not 0.47 | 99 / 116 | 4,516 |

Each 200 kB costs 1 to 5 ms, and the delay is what counts, so the redundancy stayed. What is left is the number of hops.

## Stalls look like contention

A process that is descheduled between stamping a frame and sending it measures a wait. With real processes on a saturated host,
`small` on separate channels found contention 13 times in 25 s. With each wait capped, so that it takes three, it found none.
On a shared channel of 2 Mbit/s its 63 nodes still found it 66 times.

## Broadcast against unicast

A trial put every frame with messages on air as a broadcast, which implicit acknowledgements and one frame for several heads would need.
With separate channels, `reference` then took 514 / 804 ms against 102 / 120, because each frame occupies every radio in reach.
Merging was not built on top of that: on a shared channel it could save at most the 68 bytes of some frames, a tenth of the clique's bytes.

## Before and after

The same commit with and without these changes, on seeds that tuned nothing except those of `reference`:

| scenario | seeds | before: mean / slowest tenth, kB | after |
|---|---|---|---|
| `reference` | 8 | 102 / 122, 4,625 | 102 / 121, 4,517 |
| `storm` | 4 | 118 / 144, 5,578 | 118 / 141, 5,511 |
| `narrowband`, from cycle 18 | 4 | 284 / 363, 4,025 | 277 / 352, 3,915 |
| `shared-channel`, from cycle 18 | 4 | 274 / 359, 4,590 | 246 / 308, 3,992 |
| `thin` | 8 | 53 / 69, 443 | 53 / 71, 437 |
| `split` | 8 | 41 / 58, 350 | 41 / 58, 337 |
| `one-way` | 8 | 47 / 65, 371 | 48 / 66, 363 |

The p99 of `shared-channel` went from 403, 288, 727 and 396 ms to 301, 255, 372 and 291, and its accuracy ratio from 0.505 to 0.525.
Its cold start lasts past the warm-up, and most runs break `stable_ids` before and after. `river-chain` passed on 6 of 8 seeds with both.
The fault search, with both channel models, passed 263 of 300 seeds before and 257 after. Most failing seeds and their kinds were the
same, and the rest were not traced. No figure here is from real processes.

## Fewer probes, copies and second acknowledgements

`reference` sent 4.2 MB a cycle in 28,000 frames. Of these 12,500 were acknowledgements, 3,000 probes and 3,600 copies. Simulated, as mean
closing times of cycles 12 to 30 in ms. The layout of the heads moves them by about 4 ms.

| seeds 501 and 502 | closing time | kB |
|---|---|---|
| before | 83, 87 | 4,442, 4,287 |
| no copies of radar reports; second acknowledgement from 700 bytes, not 300 | 81, 98 | 3,738, 3,663 |
| radar reports count 0.1, not 0.3; 700 bytes; no probes on their links; batches held 25 ms | 79, 76 | 4,136, 4,019 |
| 0.1; no second acknowledgement; no probe of a neighbour heard in the last 150 ms | 79, 79 | 4,219, 4,022 |

The commit "Test only the links of reports for the sink, and copy fewer radar reports" is the third row without the longer hold, which
saved no frames. The changes were not timed singly.

| | before | after |
|---|---|---|
| simulated, seeds 601 to 603: closing time | 77, 80, 80 | 83, 77, 78 |
| p99 | 112, 140, 129 | 153, 158, 113 |
| kB | 4,294, 4,205, 3,957 | 3,921, 3,778, 3,781 |
| real processes, 35 cycles, seeds 701 to 703: p50 / p99 | 123 / 166, 123 / 222, 117 / 196 | 125 / 252, 121 / 182, 118 / 180 |
| kB | 4,139, 3,991, 4,130 | 3,793, 3,588, 3,681 |
| cores | 4.70, 4.56, 4.66 | 4.18, 4.21, 4.06 |

That is a tenth of the bytes and of the CPU time, and no measurable change of the age. **It was reverted** until `search --against` and the
rate budgets have been run with it: where few radars see a target, a radar's report matters more than the constant says, so its relevance
should travel with the message. Five of 83 simulator tests failed with it, and the same five without it. **2.8 MB and 100 ms are not met.**

- An acknowledgement costs 68 bytes, of which 59 are the frame. That is about a tenth of the retry that its loss causes, so repeating or
  omitting one breaks even. Shorter packet headers and acknowledgement records would save 2% [calculated], and were not built.
- Requests and replies take about 0.9 MB with their frames and acknowledgements, and beacons 0.3 MB.
- The p99 of 20 cycles is the slowest one. Three of the five cycles over 110 ms waited until their deadline for 2 to 5 tracks that never came.

## The rules under contention

A node counts its channel as *contended* for 10 s once at least three frames of one cycle have waited, in sum, 3 ms and two full
frames longer than its own radio's traffic explains. Then:

- The driver gets one frame at a time, and new radar reports and background messages pause for four times the last frame's wait.
- An acknowledgement is held for 0.8 times the expected wait, and one broadcast serves all neighbours.
- A timeout adds 2.8 times the wait of the frame, or the peer's usual wait if that is longer.
- No link is tested, and no first attempt is copied while other senders wait.
- A one-frame message for a node takes at most one detour, unless it is a background message.

Each hello states how long hellos wait at its sender, and in sum from the sink. A neighbour is
overdue only after that wait. Each node starts its beacons later by the sum, and adds three times the sum to the age
limits of [candidacies](../docs/mesh.md#the-sink). So congestion starts no election, but delays the detection of a cut.
