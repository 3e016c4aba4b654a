# The root merge on all cores

The new association made the first picture of `reference` take 2.2 s of one core, and of `scale` 3 to 4 s. The simulator charges
nothing for computing, so it showed no fault. With real processes on 8 machines, `reference` had no picture from 3.0 to 6.7 s.
**Wrong guess:** that the steady state was the cost to watch. Real processes should have run right after the rewrite.

Times are in ms, from timers around each task in `simulate reference` on a quiet 8-core virtual machine, one run each. The first
close has 80,000 new single sources.

| variant | first close | work after the next picture | steady close |
|---|---|---|---|
| parallel scoring within each radar's batch, and parallel conversion of tracks | 1,205 | 720 | 15 |
| also building the problem in parallel, and scoring distant radars in one stage | 965 | 697 | 13 |
| regions; a track within 40% of its gate of a cut waits for one sequential pass | 2,465 | 315 | 7 to 9 |
| regions with two parallel passes; new sources indexed, and the cut tested by 12 neighbours | 1,597 | 408 | 10 |
| **regions with two parallel passes; new sources not indexed, and the cut tested by 1.5 sigma** | **565** | 310 | 10 |

- Stages gained nothing. In the corridor all radars overlap, and waking a thread costs about as much as a batch.
- With the wide margin, 40% of the new sources lay at a cut, and those of the densest area.
- A query among 80,000 unassociated sources scans thousands of entries. Sources enter the index once they have formed tracks.
- A region owns the tracks whose positions lie in it, and a track with a neighbour elsewhere is deferred. So no two problems
  share a track, and their decisions are applied without a check for conflicts. That step is still sequential (100 ms here).
- On a cold start every track is young and so a suspect. At most 4,000 of them are now tested in a cycle, in turns.

The layers without I/O may therefore use `rayon`, which the layer test forbade. Only ordered maps are used, and a test compares
reports across thread counts.

## `scale` with real processes

16 machines of 8 cores at an MTU of 1,500. The leader's machine also runs 62 radars and serves clients.

| build | result |
|---|---|
| before the regions | No picture until 20 s, and 59,000 stale tracks at 40 s. |
| regions | Formed in cycle 18. A steady cycle cost 170 ms for reports, 55 for requests, 60 for the close and 420 after it. That work reached into the next cycle, which closed at a median of 720 ms. |

Of the 420 ms, the survey took 165 and the assignment of responsibility 150 to 190, both on one thread. They now read in parallel
and write afterwards. [The figures](../docs/figures.md) have the result.

## Cache misses

The plan was to shard the registry, so that reports and decisions could be applied in parallel. A profile of the recorded input of
`scale`, replayed on one thread, showed that those steps hardly compute. A registry of 100,000 tracks and a million bindings is
about 200 MB, and each row waited for a chain of misses. The loops now load 32 items ahead in a short loop of their own, whose misses
overlap. The replayed pictures are the same, bit for bit.

Processor time in ms for a steady cycle of `scale`. The machine was busy, so the same build varied by a third.

| step | before | after | of that on one thread | change | roofline |
|---|---|---|---|---|---|
| take in 110,000 rows | 80 to 130 | 54 to 90 | all | prefetching | 15 to compute the positions, and 10 to move 150 MB |
| apply the decisions of the close | 17 to 25 | 8 to 12 | all | the identities are assigned in the regions; prefetching | 1 µs a source |
| build the picture | 40 to 57 | 14 to 23 | about 4 | prefetching; the awaited tracks in a list of their own | 5 to read 70 MB |
| survey | 85 to 140 | 70 to 95 | about 13 | its findings are collected in the parallel tasks | 25, for 30 radars near each track |
| review responsibility, in a cold start | 220 | 136 | about 5 | prefetching | 20 |
| restore a standby | 320 to 400 | 130 to 175 | about 25 | tracks in parallel chunks, then bindings by radar in parallel | 20 to write 200 MB |

So the registry was not sharded. Reports arrive over 200 ms on `scale`, and over 500 on `capacity`, and one thread takes them in
faster than that. Sharding would pay only on faster radios, as in the second column below.

## Real processes on one host

32 cores, of which each root's pool has 7. Medians of steady cycles in ms, one run each. The radars and the clients saturate that
host, so these are upper bounds for a root with a machine of its own. `capacity` itself collapsed there, with its 3 million local
tracks a second. The second column is `capacity` with half the sensors' range and radios of 50 Mbit/s, which leaves a quarter of the
sources and most of the tracks.

| step | `scale`, before | `scale` | near 300,000 targets | what bounds it |
|---|---|---|---|---|
| take in the reports | 133 | 114 | 222 | one thread, while they arrive |
| early passes | | 21 | none, since reports queue | |
| close | 44 | 11 | 44 | 26 of the 44 are association |
| encode | 4 | 4 | 9 | |
| the second / the last follower has the entry | 11 / 18 | 11 / 18 | 25 / 51 | the leader's 1 Gbit/s, for one copy after another |
| decode on a follower | 30 to 80 | 11 to 16 | 29 | one thread; memory that the clients share |
| work after the picture | 138 | 110 | 251 | off the critical path |
| restore a standby | 327 | 88 | 186 | off the critical path |
| longest step of a root's event loop | | 19 | 28 | sending now stops after each millisecond |
| track age, p50 / p99 | 537 / 696 | 398 / 585 | 457 / 567 | |

Three pairs of `trackmesh up scale --duration-s 25`, commit `7434967` and commit `f222eae` in turn, on seeds 9710 to 9712. Every run
broke promises. The second commit also paces new sources by a budget that follows the time of the merge's jobs.

| | before | after |
|---|---|---|
| median from the close to the majority's sync | 136, 108, 97 | 51, 36, 40 |
| track age, p50 | 567, 463, 449 | 396, 373, 384 |
| formed in cycle | 7, 7, 8 | 12, 11, 12 |
| track age, p99, which the cold start sets | 741, 1,161, 736 | 2,344, 2,206, 2,252 |

## A cold start on a slow root

At compute factor 1.6, `scale` had 1,400,000 violations. The queue dropped every task after 900 ms, so the radars repeated their new sources, and each repeat was more work.
A profile of the leader in a release build, over the 15 first pictures, had 6.3 s on one thread and 11 s in parallel steps.

| change | why | gain |
|---|---|---|
| Queued reports of one cycle are one task. From 2,048 rows and members on, the rows are classified in parallel, the tracks are updated by shard, and the bindings are inserted by radar | Intake was 2.9 s of the serial time: searches in the source logs, fusing, and the growth of the tables | About 0.7 s remain, with fewer members because radars now claim most labels. A labelled row of such a batch costs a third to a half of a single one |
| The tracks lie in shards of 1,024 | Safe parallel updates, and growth copies nothing | Creating tracks: 420 to 90 ms |
| The queue sheds only labelled rows that the same head has replaced, and that head keeps its position | Otherwise the heads that report last starve in every cycle | With the first row and the old costs: 264,000 violations, formed in 7 (seed 33) |
| The costs are fitted to a release build | The old fit included the debug check of all bindings | 9 violations, formed in 5 (seed 33). This is no gain of the product |
| A cycle closes after its queued reports, up to 0.5 s after its end | A job that ran over the boundary skipped the picture, and a close without reports cost as much as a full one | With the next row: 0 and 1 violations (seeds 41, 42) |
| Only tentative sources with an estimate are associated | A backlog leaves most without one | None that the fit could resolve |
| After a slow close, the labels leave before the work after the picture | That work took up to 0.9 s on real processes, in which the radars repeated everything | Not measured by itself |
| A batch is 32,000 rows or 320 requests, and not 32 tasks | Each job waits for the event loop. On real processes the requests of `scale` took up to 1.6 s of a cycle | None on a saturated host |

Deferring every binding of a batch was rejected: ends, reused numbers and repeats read the bindings of earlier rows. Only rows whose members are all unbound are deferred.

With the [last fit](simulator.md#charging-for-computing) of the costs and 13 cycles, seeds 71 to 75 at factor 1 form in cycle 5 and keep every promise. Seeds 76 to 80 at factor 1.6 form in cycle 7, and
four keep every promise; seed 76 has a double in 2 pictures.

Beyond its capacity the root is late. `field` at factor 4 had only tracks that were too old, with their true ages, until cycle 11.

## The root state on the critical path

`reference` had a p50 of 130 ms on real processes, against 114 and 122 for 4375386, at 25 s each. The heads reported at the same time. From the close to the picture took 8 ms against 3,
and from there to the majority's sync 15 against 9. The roots used 0.74 cores against 0.63. Those two steps now build, encode and decode the `RootState`. That is the
likely cause; no run without it was made. It could follow its picture in a second log entry.

## Open

- `scale` on the real processes of one host with 32 cores does not form. The radars and clients saturate it: a node waits 160 to 340 ms a cycle for a core, the heads report
  after 200 to 400 ms, and the root's jobs take 3 times their modelled time. Only several machines can show whether the root is the limit.
- [scaling-the-root.md](scaling-the-root.md) continues this entry, with parallel requests and the order of the jobs of an overloaded root.
