# From the last report to the fused picture

## Problem

On machines of 8 cores, b0aae58e closed `capacity` at 677 ms although most reports had arrived by 400, and took another 53 ms to build the picture. On one host the close of `reference` took 5 to 10 ms.
The limits from the last report to the picture are 1, 3 and 9 ms for `reference`, `scale` and `capacity`.

Timers around each statement of a replay, the leader's trace of its jobs, and a profile at 20 kHz by thread showed five causes.

| cause | evidence |
|---|---|
| Each request scanned all bindings of its radar five times | 42 ms a cycle on `scale`, and about 200 on `capacity`. Requests arrive from 400 ms on and go first, and a cycle closes only with an empty queue |
| The close read the state of every track twice, and passed over the result three times on one thread | 13 of its 15 ms on `scale` |
| The work after a picture waited for deferred rows until 950 ms | In a saturated run of `scale` it then ran for 70 to 410 ms of the next cycle |
| Each parallel step began and ended with wake-ups | A step without work took 0.3 ms. The close had five |
| One page fault | Closes of `reference` took 3 to 6 ms, or 13. In the slow ones four threads waited 8 ms for one huge page of the new list of tracks |

## Changes

All but the last leave the log entries and the replies of a replay the same, byte for byte. The gains are from single runs on a busy host, where one build varies by a third.

| change | gain by itself |
|---|---|
| **Drafts.** A fresh track is converted when its row arrives. Every mutable access invalidates the draft, and debug builds compare each used draft with the direct conversion. The close clones the drafts on all cores, and merges the live sources without sorting | Close of `scale`: 15 to 10 ms. Intake takes 15 to 25% longer, spread over the arrivals, and the drafts take 130 bytes a track |
| The close lists indexes of drafts instead of references, whose check had loaded each draft. Its steps run on a thread of the pool, the tables beside the live sources | `scale`: 10 to 6.6 ms |
| **Each radar indexes the bindings that it has not acknowledged,** and keeps the digest of its labels. A lower acknowledgement, as after a reboot, scans all once | Requests of `scale`: 42 to 13 ms. Most of the rest copies the source logs |
| No pass over all tracks for identities, and the search for hints beside the root state | `reference`: 3.3 to 2.7 ms |
| The threads of the pool poll during the close | `reference`: 2.7 to 1.9 ms, for 4 ms more processor time. On `scale` it is within the noise |
| The list of tracks is allocated and touched after the previous picture | Closes of `reference` over 9 ms, after the start: 6 of 24, then 4 of 38 (two runs, with the two rows above) |
| The survey counts detections in a dense table, intact tracks need no votes, and the ranks of tentative sources are not hashed | Together under 10% of the work after a picture, which the noise hides |
| **That work starts early enough for its last duration,** except in a backlog. Deferred rows that arrive later are not scored in that cycle | Not measured by itself. On `capacity` it now starts at 700 to 910 ms and lasts 160 to 210 |

## Result

Replays of seed 7101 on 8 cores, b0aae58e and the result alternately, with `MIMALLOC_PURGE_DELAY=60000` as on a root. Elapsed ms of a steady cycle. The host was busy, most of all for `capacity`, which has one pair.

| | close | intake | requests | processor time, all stages |
|---|---|---|---|---|
| `reference` | 5.2, 6.5, 3.6 to 2.1, 1.5, 1.5 | 12, 15, 12 to 18, 19, 14 | 7.3, 7.4, 6.9 to 3.9, 4.3, 3.6 | 75, 74, 73 to 66, 72, 77 |
| `scale` | 12.7, 14.8, 19.3 to 5.1, 6.7, 6.1 | 64, 63, 68 to 89, 82, 79 | 42, 42, 43 to 13, 12, 13 | 464, 424, 420 to 483, 373, 385 |
| `capacity` | 65 to 27 | 236 to 275 | 214 to 125 | 1,456 to 1,270 |

The peak memory of a replay of `capacity` rose from 1.78 to 1.88 GB.

With a machine for each root, b0aae58e to f71eecc5, one run each. Other work lies between the two. Medians in ms:

| | last head's first message | close | from the close to the picture | limit |
|---|---|---|---|---|
| `scale` | 199 to 219 | 276 to 273 | 15 to 7 | 3 |
| `capacity` | 355 to 268 | 677 to 408 | 53 to 21 | 9 |

In the leader's trace a cycle now closes about 1 ms after the last message before it. The time between the first two columns is thus spent on later messages of the heads, or on a deadline for missing tracks, and not in the merge's queue.
On one host the close of `reference` takes 2 to 3 ms in most cycles.

## What failed

- **Wrong guess:** that less work in each parallel step would shorten the close of `reference`. The first drafts gained nothing there, because they added three steps.
- Bringing the lists of live sources up to date in each early pass. It saved about 0.5 ms of the close of `scale`, and added 6 ms to the passes, since nearly every radar has new sources in each.
- Prefetching into the second-level cache, together with running bulk intake on a thread of the pool: 79, 102, 101 against 91, 88, 72 ms on `scale`.
- A replay with mimalloc's default purge delay of 1 s times its own page faults: the old close of `capacity` took 133 ms.

## What stands in the way

| step of the close, in a replay | `reference` | `scale` | `capacity` | what bounds it |
|---|---|---|---|---|
| associate the last new sources | 0.3 | 1.0 | 1.0 | one thread, from memory |
| find the drafts, convert the others | 0.3 | 0.8 | 1.4 | up to 2% of the tracks have none |
| clone the drafts | 0.4 | 1.4 | 3.7 | 60 MB and 300,000 reference counts; beside it one thread marks the tracks as awaited |
| root state | 0.5 | 1.9 | 6.1 | a copy of each radar's live sources, 24 MB; 36,000 recent tracks in this short recording |

- A picture is one list of all tracks and one list of live sources for each radar. Only a picture that shares unchanged blocks with its predecessor would avoid both copies, and every fresh track changes in every cycle.
- Intake takes 0.7 to 0.9 µs a row on one thread, in cache misses all over its profile. On `capacity` the merge is busy with it for 220 ms of the 400 before the close, and keeps up.
- Small allocations still meet untouched huge pages while a root's heap grows, from 170 to 620 MB in the first 20 cycles of `reference`. One close of 11 ms was traced to that, and three more of 10 to 17 ms fell into that time.
- The simulator's costs of a close and of a request were not fitted again, so `--compute-factor` overstates both.
