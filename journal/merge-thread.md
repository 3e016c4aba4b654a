# `scale` with real processes

## Problem

`up scale` formed in cycle 20 or never, although the simulation forms in cycle 7. The guess was the
leader's lookups. A profile of the whole host showed a congestion collapse instead: 16 to 24 cores in
the radars and 8 in the clients, with the leader at 0.5 to 0.8. Late acknowledgements caused retries,
then lost heads: 68 in cycle 5, and 12 in cycle 20.

The runs below are single ones of 14 to 24 cycles on a shared 32-core virtual machine, on which other
programs used 3 to 10 cores. Other work landed between the rows, so only large steps mean anything.

| step, each on top of the last | formed in cycle | violations | steady age, ms |
|---|---|---|---|
| Tracks in a slab, bindings in hash maps | not by 24 | not checked | over 1,100, nearly all stale |
| Clients decode in place | not by 24 | not checked | the same |
| Deferred acknowledgements ([event-loop.md](event-loop.md)), freed memory kept, clients at a low priority | 12 | 67,000 | 750 to 900 |
| Huge pages on roots, prefetching in the recorder | 12 | 94,000 | 800 or more |
| Maintenance only after the picture is saved, longer Raft timers (**replaced** by the next row) | 10 | 19,000 | 960 or more |
| **The root merge on its own thread**, client memory touched in advance | 8 | 580, 600 | 400 to 790 |
| Prefetching in the registry, and smaller cluster reports | 8 | 18, 123 | 380 to 440 |
| Label requests wait for a late picture, heads allow for slow neighbours | 8 | 27 | 400 |

## The merge thread

A timeline of the leader showed why no hot spot had been found. It built the picture, queued 2 MB for
each follower, and then searched for doubles for 200 ms before sending any of it. Followers elected
another leader, which cost two cycles. Radars next to the root retransmitted into its silence. Each
shed report also broke the chain of deltas, so its head sent the next one in full.

Reordering the steps on one thread moved the stalls onto the next cycle's reports: 36 MB on air a
cycle, against 13 in simulation. With a second thread it is 18 to 20 MB. In the cold start the merge
thread is 60 to 75% busy and the event loop 40 to 50%.

| option | verdict |
|---|---|
| Shorter steps on one thread | The sum is over one core in the cold start |
| A registry behind a lock | Threads and locks in the logic crates. Not built |
| **A job owns the registry, and the driver runs it** | No shared state. The simulator runs jobs at once, with unchanged timing |

Reports are decoded before they queue, so a dropped task no longer breaks a chain. Heartbeats still
queue behind a large entry, so the replicas' timers grow with the number of tracks.

## Labels were a cycle late

A paced cycle closes at 900 ms, and radars ask for labels at 930 ms. In simulation the picture is saved
by then; on a real leader at 1,150 to 1,250 ms. The requests got nothing, and the next came a second
later. They now wait for the picture. Unlabelled sources in cycle 4 fell from 956,000 and 974,000 to
753,000; the simulation has 702,000.

## Clients

The floor for one client is to read and write 7.2 MB of tracks and to parse 400 kB, about 3 ms. For
200 clients that is 2.9 GB of memory traffic a cycle.

| cause | cost a cycle, all clients | fix |
|---|---|---|
| A new list of tracks for each picture, in memory that the allocator had returned after 1 s | 4.6 s in page faults, of 7.3 s | Decode in place; keep freed memory |
| The recorder held each picture until the next had arrived, which forces a copy | 3 s | 8 threads instead of 4, starting after 150 ms |
| One reference count for the empty source list, shared by all threads | about 2.6 s in a cold start | One list for each decoder |
| First use of 8 GB: 3.3 s a GB alone, more in parallel, against 0.6 for recycled pages | about 6 s in each of two cycles | Touch it before the run |

Decoding now takes 9 ms a client, or 1.9 s a cycle, while all 200 compete for memory. The recorder's
comparison takes as long. Touching the memory in pieces of 32 MB gained nothing visible, probably
because mimalloc left gaps between them; pieces of 1 MB cut the faults to 1.3 s a cycle.

Raising the clients' priority had been wrong. They then took every core for 300 ms, and the radars
took that for broken links.

## The budget of the cold start

With the thread, the leader can take a third of the sources in a cycle instead of a quarter. In
alternating runs of 14 cycles, a share of 0.34 formed in cycle 6 three times, with 7, 11 and 16
violations. A share of 0.24 formed in cycles 8 and 7, with 86 and 8.

## The first whole runs

Three runs of 20 cycles at commit `6022653` with LTO, on a machine of their own, had a p99 of 10,000,
498 and 527 ms, with 1.3 million, 15 and 14 violations. The first run collapsed as at the outset. Its
virtual processors waited 190 s for the host's, against 9 to 11 s, and it was the first to use most of
that machine's memory. So the margin on one 32-core machine is small. A later run beside several
compilers also formed only in cycle 11, with 16,000 violations.

A whole run of 120 cycles at commit `518cd22` with LTO, on a shared host, formed in cycle 6. It had
a p50 / p99 of 405 / 649 ms at 9.0 cores, and 43 violations, all in cycles 10 to 13.

The host is saturated for the first 150 ms of each cycle, and for most of cycle 1, in which the heads
are elected. So 76 to 81 heads exist in cycle 2 instead of 83, and they build 116,000 to 139,000 tracks
instead of 101,000. The root merges nearly all of those fragments in time. Some doubles last beyond
the warm-up.

## Deadlines that assumed free computing

The guess for those doubles was the cost of the root's ingest. Logs of each head's flushes and of the
leader's maintenance showed three faults instead, none of which the simulator can show. All runs below
shared the machine with 10 to 25 busy cores of other work, at a higher priority than that work. Their
timings vary by 20% from run to run.

| fault | evidence | change | afterwards |
|---|---|---|---|
| A head that had waited for a core found its deadline passed, and flushed on the first frame that it read | In each of cycles 2 to 4, up to 7 heads sent their first report with 3 to 33% of their load | Only a timeout flushes, and it waits for the backlog | 85% at the least |
| The next picture restarted an unfinished maintenance, whose last step solves the biases and plans the review | No solution and no plan until cycle 6 or 7 | Closing a cycle runs that step | One in each cycle |
| The plan was ready at 500 to 800 ms, after the radars had asked for it | A review in every second cycle | The first request makes a provisional plan | One in each cycle from cycle 8 |

The violations of single runs do not separate these gains. The first two landed together, and beside
the alignment of radars at the heads and the pacing by tiles ([cold-start.md](cold-start.md)).

The fault search failed on 5 of 700 seeds without the three changes, and on 8 with them. Four seeds are
common to both. Three of the new ones break `balance` in one cycle, in parts with at most three heads.

## Processor time

The radars use 7 to 8 core-seconds a cycle, half of them in the first 150 ms. Their profile is flat:
28% in the kernel, about a quarter in the mesh and a third in tracks.

| change | measured | kept |
|---|---|---|
| Touch the nodes' memory before the run | First accesses had cost the radars 2.5 cores in cycles 0 and 1; all their page faults now cost 0.6. Freed pages did not serve the roots' huge pages (70 ms a cycle on the merge thread), so roots touch their own heap | yes |
| Read the deferred beacons at 965 ms, not with the next list | 61 alternating cycles: heads' median 141 to 128 ms, clients' 449 to 430 | yes |
| Prefetch the source lists that a client's block edits | One thread, 20 pictures in turn, three runs: 7.9, 8.6, 7.6 ms to 8.2, 7.2, 6.6 | yes |
| And reuse the replaced lists | 6.3, 6.7, 5.0 ms | yes |
| Size the vectors of reports in advance | Their growth had been about 5% of the first 240 ms. Not timed alone | yes |
| Rice codes from one load; no list of probes in the search for doubles; jobs start before the archive syncs | Prompted by the profile. Not timed alone | yes |
| `EstimateIndex` as linked lists in a flat table, with a velocity prefilter | Inserts 22 to 5 ms a cycle, but queries in the cold start about 90 to 170, probably on the long lists of a lane | no |
| `SCHED_BATCH` for the radars, or each pinned to a core | 12 cycles each in one run. The first gained nothing; the second about 20 ms, while it also took 2 cores from the other work | no |
| Allow 150 or 15 ms for stalled neighbours in the mesh's timeouts, instead of 50 | 20 cycles each: median age 433 and 445 ms, against 439 | no |

## Results

Alternating runs of 20 cycles, from commit `ce3d511` to `dcf33b8`. Other work lies between the two.

| seed | violations | formed in cycle | p50 / p99, ms |
|---|---|---|---|
| 31 | 13 to 0 | 7 to 6 | 436 / 561 to 375 / 447 |
| 32 | 0 to 1 | 7 to 6 | 505 / 945 to 405 / 484 |
| 33 | 456 to 0 | 7 to 6 | 565 / 796 to 405 / 567 |

The times are those at which clients had the picture. A whole run of 120 cycles had a track age of
429 / 647 ms at 9.4 cores, and one violation.

## Still open

- About half of the runs have one or two violations, nearly all in cycle 10: a double in a lane that
  needs one more review. Two of those seeds hold in simulation. The host is saturated for half of
  cycle 0, so cycle 2 has 74 to 82 heads, and up to 31,000 local tracks pass none.
- One run had a `wrong_age`. A held track first appeared in the cycle in which its anchor ended. Its
  first picture lists only the anchor, so the fresh data probably came from a source that it hid.
- The age is 240 ms above the simulation's: 100 ms until the heads report, 20 to the closing, 60 to
  build, encode and save, and 70 or more for 200 clients to decode on one host.
- With a sixth of the scheduler's weight on a busy host, an earlier commit collapsed to 5 heads and
  did not recover in 22 cycles. That was not tried again.
