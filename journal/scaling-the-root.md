# The root at 100,000 and 300,000 targets

## Problem

With a machine of 8 cores for each root, commit 720449a9 had a p50 / p99 of 345 / 691 ms on `scale`. On `capacity` it built a picture every 3.5 s,
with every track stale, and never recovered. The simulator cannot show where that time goes, and one host cannot run 1,000 radars beside the roots.

## The benchmark

`simulate --record-merge` writes the tasks of the leader. The example `replay_merge` runs them again, and then encodes, decodes and restores each picture.
A recording is valid only while the root issues the same IDs: after any change of a decision the labels name other tracks, and it must be made again.
The batches are those of the simulated root, so a replay understates the parallel intake of a saturated one.

Elapsed / serial / parallel ms on 7 threads of a quiet AMD EPYC, median of three alternating runs, 4872282d to 4ba9af92. Each commit replays its own 16 cycles, and
the fast path of three sources lies between them. That moves new sources from the early passes to the work after the picture. "Steady" is cycles 15 to 19.

| stage | `reference`, steady | `scale`, steady | `scale`, first 8 pictures | roofline of `scale`, calculated |
|---|---|---|---|---|
| take in reports | 19 / 19 / 0 to 13.5 / 13.5 / 0 | 75 / 43 / 128 to 64 / 61 / 15 | 433 to 333 | 4: 230 ns a row on 7 cores |
| early passes | 8.3 / 3.2 / 11 to 4.4 / 2.6 / 3.7 | 32 / 15 / 64 to 11 / 7 / 7 | 37 to 66 | 0 |
| close | 5.4 / 2.2 / 12 to 4.2 / 1.4 / 11 | 21 / 8 / 55 to 13 / 5 / 39 | 632 to 493 | 2: reading 80 MB |
| encode | 4.0 to 2.7 | 16.6 to 8.9 | 149 to 86 | 2 |
| follower: decode | 4.2 to 3.4 | 23 to 14 | 206 to 127 | 2 |
| requests | 12 to 7.5 | 40 / 40 / 0 to 36 / 36 / 2 | 587 to 295 | 2: reading 80 MB |
| work after the picture | 27 / 10 / 54 to 32 / 6 / 86 | 86 / 32 / 236 to 93 / 24 / 326 | 1,465 to 771 | 15 |
| restore a standby | 23 to 17 | 83 to 60 | 446 to 308 | 5 |

A client decodes `scale` in 6 ms and `capacity` in 17, on one thread. A steady entry has 64 kB, 315 kB and 1.0 MB, and the largest 3.1 MB. Four copies take 2, 10 and 33 ms at 1 Gbit/s.
The replay does not time the event loop, which decodes the reports and sends those copies, nor the fan-out.

## What each change gains

Single runs on one recording, on a host with a load average of 20 to 60, so only large steps count.

| change | gain |
|---|---|
| Live sources are merged linearly. The root state is coded beside the tracks, and a follower decodes in parallel from 40,000 tracks on | `scale`: encode 10.5 to 3.9 ms, decode 17 to 7 |
| Queued requests are one batch. Log pages, claims and replies run by radar, and the claimed sources by shard | Cold start of `scale`: 578 to 89 ms serial |
| The gater is rebuilt in shards. The scans for responsibility, aliases and corroboration are parallel | Steady work after the picture: 36 to 14 ms serial |
| A row of a known track is added and fused in one pass, also a tentative or repeated one | Steady intake: 51 / 134 to 34 / 47 ms serial / parallel |
| New tracks first query an index of the predecessors alone. Cells are packed, and the period of the responsibility grows with the tracks | Cold start of `capacity`, after the pictures: 20.5 to 12.5 s parallel |
| Suspects, recent, stale and held tracks take turns above 8,000 to 32,000 | Each track of three primary sources was a suspect: up to 150,000 a cycle. Not timed alone, since it changes decisions |
| From 5,000 tracks on, deferred rows wait for the close, unless over 0.5% of the tracks are missing | Not resolved. The cluster run with it was on slower machines |

**Wrong guess:** that the association dominates the cold start. The search for predecessors was a fifth of the parallel time, although it found almost none.

## Overload

A slow root made more work for itself, and gave one wrong answer.

| fault | change |
|---|---|
| A close that is forced after 2 s skipped the queued requests, and listed ended sources. Its radars also counted as unheard, which probably is why a third of `capacity` stayed unpublished | It takes all requests first |
| Replies shared a job with the work after the picture | They have their own. Postponing that work while a batch held a request was worse: it then ran with the next close, and formed in cycle 14 against 7 |
| The root asked for direct reports of tracks that waited in its own queue, which broke `balance` | Not while a report has waited for 0.9 s |

## Results

| | 720449a9 | later |
|---|---|---|
| `scale`, a machine for each root: p50 / p99, formed | 345 / 691, 7 (11 radar machines) | 291 / 542, 5, one double (583ec684, 27 radar machines). The median client was at 372 in one run of 051f0ca1, whose radios' last report was 48 ms later too |
| `capacity`, the same | never forms | never forms (051f0ca1): all tracks after about 40 s, but a picture every 3 s |
| `up scale` on one host, three runs each: p50, formed | 543, 3,832, 3,840; 9, 11, 15 (4872282d) | 786, 1,070, 1,159; 8, 9, 6 (4ba9af92). All six broke promises |
| `scale`, simulated at factor 1, seed 85541 | | formed in 5, p99 213; 2 doubles in cycle 10 |
| the same at 1.6, seed 825555 | | formed in 5, p99 201; 30 unlisted sources in cycle 10 |
| `capacity`, simulated at 1.6 with an earlier fit, before the changes for overload | | formed in 14, p99 566; only tracks that were too old |

No limit on the size of a message or an entry was reached at 300,000 tracks. One process with the leader's and a standby's registries peaked at 3.5 GB; a root alone was not measured.

## What stands in the way

- **The cluster's cores are slower than the model.** Its close of `scale` takes 33 ms against 13 here, and the majority has synced 36 ms after that. From the last report to the median client is 157 ms.
  Waking the pool may cost much there: run a large job inside the pool, and measure. Intake of single messages is serial, beside an event loop that decodes for about as long.
- **`capacity` has a second stable state.** Labels that are 3 cycles late make all tracks stale, and the work after a picture then took up to 4.1 s of processor time in a replay, against 0.8.
  The root has no way to slow the admission: a radar's `merge_rate` only grows. The next step is a signal of overload in the reply, which `Credit` treats like a saturated channel.
- **An association costs about 20 µs of processor time a row,** half of it in cache misses. A cold start of `capacity` had 1.4 million rows before the suspects took turns. Sorting a region's rows by position is untried.
- **Applying decisions is serial,** at 1 to 4 µs a row.
- All four later runs of `scale` that were checked without saturation had a double or unlisted sources in cycles 10 to 12. Whether the turns of the suspects, or the fast path of three sources, add to those is not traced.
