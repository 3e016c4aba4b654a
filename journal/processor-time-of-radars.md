# The processor time of radars and heads

## Problem

At b0aae58e, `scale` on one host took 15 cores against a target of 12, and real heads of `reference` flushed at 33 ms against 18 simulated.

The method is `perf record -a -g -k CLOCK_REALTIME` over six steady cycles of `up`, on 32 virtual cores, with frame pointers. A figure is in core-ms a cycle,
for all radars and heads together. Each profile is one run. Code that no change touched varied by up to 25% between runs, with the other load of the host.

## Where it went

All 32 cores are busy for the first 30 ms of a cycle of `reference`, and for 150 ms on `scale`. A median radar of `reference` needs 0.7 ms of a core and waits 7 ms for it.
A head needs 7.5 ms before its flush, its own list and relaying included. So the gap to the simulator is the sum of 600 processes, and no single slow step.

| `scale`, of 9,820 | core-ms |
|---|---|
| a radar's list, from the socket to its messages | 2,170 |
| frames: opening, routing, acknowledging, sealing | 1,600 |
| `sendto`, `ppoll` and `recvmmsg` in the kernel | 1,510 |
| the idle half: statistics, load reports, requests, decoding the own reports | 1,130 |
| a head decodes and takes in its reports | 600 |
| a head fuses and encodes | 640 |
| the emulator and the recording of each node, outside `sendto` and `recvmmsg` | 670 |
| across these: page faults and `madvise` | 520 |

The rest is spread over the timers and the loop. It is mostly cache and TLB misses after a sleep: one allocation or one read of the clock can take 0.5 µs.

## What each change gained

Each row compares the share of its own functions in two profiles. Simulations gave the same `report.json`, byte for byte, before and after every change:
`small`, `reference` and `field`, and `shared-channel` for the last two rows.

| change | on `scale` |
|---|---|
| A radar's encoder keeps the values that it has quantized, and no longer decodes its own messages | 350 to 15 |
| It finds base rows in a list of labels, predicts one message at a time, and writes columns from the stack | 690 to 570, which now includes writing the base; at heads 200 to 140 |
| The track table makes one pass, and measures no distance below its margin | 216 to 93 |
| A head keeps one set of keys for each radar | 141 to 96 |
| The roles ask for the scope of the sink, and not for a path | 100 in the first profile |
| The search for next hops prefetches all neighbours | 280 to 240 |
| Decoding with fewer buffers and copies | 365 to 318 at heads; not measured at roots |
| The stored cycle alternates between two files | `openat` took 30 in one run and 263 in another, in ext4's search for an inode that was not freed lately. The disk thread of `reference` fell from 62 to 25 |
| An early frame of the emulator skips the deferrable socket and the periodic checks | not measured alone; estimated at 2% |
| [Thin link-time optimization](link-time-optimization.md) | `reference`: 4.97 and 4.57 cores to 4.16 and 3.69 |
| Matching leaves out announced labels far beyond the sensor's range | see below |
| Shares take turns in one buffer | not measured alone |

The second profile had the first seven rows and link-time optimization, so those rows include its effect.

## Together

| real processes | b0aae58e | after |
|---|---|---|
| `scale`, 30 s, one run each: cores of all nodes | 15.1 | 12.6, with the changes of the second profile |
| radars and heads in the profile | 9,820 | 8,610, with the 263 of `openat` |
| median report of a radar / of a head, ms | 52 / 161 | 42 / 125 |
| largest radar, MB | 87 | 78 |
| `reference`, two simultaneous pairs: cores | 4.34, 4.23 | 3.60, 3.80 |
| a head's processor time before its flush in those pairs, ms | 6.8, 7.4 | 5.9, 6.3 |
| `reference` in turn, beside other load: cores; median report of a head, ms | 3.88; 33 | 4.04; 31 |

The builds on the right also have that hour's changes of roots and clients. In the last pair the kernel's unchanged calls took a quarter longer than in an earlier profile.
Three alternating runs of `scale` on a second machine measured nothing: its host withheld 35 to 550 s of processor time from each. Two of three runs
of each build did not recover from the start, or did not end. **So `scale` has no reserve for a slower host.**

## The start

In cycles 4 and 5 of `scale` the radars take 21 cores, and the last one reports after 570 to 790 ms. Matching announced labels takes 8 of those cores, half of that
ahead of the reports. A radio reaches 25 to 30 km and a sensor 12, so most labels were converted and fused only to be dropped. They are now dropped first.
That step had about a third of the matching. The gain was not measured on `scale`; simulated `shared-channel`, with one introducer, has none beyond the noise.

The assignment is the other half. Each of a radar's two or three runs in a cycle takes all its waiting tracks, however few announcements are new.

## What failed, and wrong guesses

- **Keeping freed memory for 10 s** left 15 core-ms of page faults on `reference`, and raised the largest radar from 56 to 72 MB, over its limit of 64.
  Returning memory at once, which came after 4375386, causes most of the 520 core-ms of page faults on `scale`.
  A policy that follows the growth of the heap needs further unsafe calls of the allocator.
- **That one recent fix had added the time.** The profile has no such function. No profile of 4375386 was taken, so the rest of that growth is not attributed.
- **That the sync of the stored cycle delays the reports.** It runs from 700 to 950 ms.

## Not built

| option | estimate |
|---|---|
| A head sends its first frames before it has fused the last label | It fuses and encodes for 1.7 ms on `reference` and 6.5 on `scale`, of which the calibration must come first. At most 1 and 5 ms, for another timing of every cycle |
| Calibrate while the last reports arrive | 0.5 and 1.5 ms, from fewer sources |
| Compute bias statistics only in the cycles that send them | 200 core-ms of the idle half. A grown noise would be found up to three cycles later |
| A head lists its new sources as they arrive | 25 core-ms before the flush |
| Profile-guided optimization, or an order of the hot functions | It suits the misses best, but needs a profile in the repository that every change outdates |
| A higher priority for heads in the test bed | No gain of the product |

What stands in the way on one host is the 850 core-ms of the first 30 ms of `reference`. The lists take 280 of them and the heads' reports 130. The rest
is the handling of frames and wake-ups, so only fewer frames or more cores shorten it much.
