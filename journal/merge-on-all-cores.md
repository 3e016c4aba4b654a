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

## Open

- Admission follows the radio's load and not the root's. A cold start of `scale` offers about 100,000 new sources a cycle, and one
  of them costs 6 µs to take in, on one thread.
- Taking in reports, applying decisions and restoring a standby merge (1 s at 300,000 tracks) are sequential, so `capacity` cannot run in real time.
