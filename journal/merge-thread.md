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

## What is left

Three runs of 20 cycles at commit `6022653` with LTO, on a machine of their own, had a p99 of 10,000,
498 and 527 ms, with 1.3 million, 15 and 14 violations. The first run collapsed as at the outset. Its
virtual processors waited 190 s for the host's, against 9 to 11 s, and it was the first to use most of
that machine's memory. So the margin on one 32-core machine is small. A later run beside several
compilers also formed only in cycle 11, with 16,000 violations.

A whole run of 120 cycles at commit `518cd22` with LTO, on the shared machine, formed in cycle 6. It had
a p50 / p99 of 405 / 649 ms at 9.0 cores, and 43 violations, all in cycles 10 to 13.

The host is saturated for the first 150 ms of each cycle, and for most of cycle 1, in which the heads
are elected. So 76 to 81 heads exist in cycle 2 instead of 83, and they build 116,000 to 139,000 tracks
instead of 101,000. The root merges nearly all of those fragments in time. Some doubles last beyond
the warm-up.
