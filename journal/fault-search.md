# The fault search

## Design

Each seed draws 3 to 40 radars, 1 to 5 roots and 2 to 8 overlapping faults (`docs/simulator.md`). A
seed takes about a second, and finds more than a shipped scenario of 5 minutes: faults start at any
phase of a cycle, and in a small network one fault can take all heads or all replicas.

The extra hazards (`Stress`: duplicated and late frames, torn writes, read probes) are on only here, so
that `simulate` stays comparable with `up`.

A run in which membership was never stable for 10 cycles checks nothing under `balance`, which counts
as a failure (3 of 300 seeds). Passing such seeds would loosen the rule. They are run for 300 s instead.

## Progress

| state | passed |
|---|---|
| first run, `nu-ftg` clustering, which breaks `balance` by design | 6 of 150 |
| ends kept across failovers; `balanced` clustering; checker corrections | 233 of 300 |
| own picture while starved; stuck reports go to another head | 277 of 300 |
| ends dated at the last list | 946 of 1,000 |
| dead heads forgotten by the root; inherited tracks limited | 957 of 1,000 |
| at the commit "Test the fixes of the fault search, and record them" | 961 of 1,000 |
| before the second round of fixes, seeds 7000 to 7999 | 947 of 1,000 |
| near its end, 700 seeds each from 40001, 41001 and 42001 | 2,068 of 2,100 |
| at its end, 700 fresh seeds each from 60001, 61001 and 62001 | 2,073 of 2,100 |

Other changes went in between these rows, so the differences are not those of one change alone.
No seed has broken `saved_cycles` or left a replica behind. One, 52467, gave an out-of-date read (see below).

## Causes found

| symptom | cause | fix |
|---|---|---|
| ghosts after a failover (20 of 150 seeds) | The picture is the whole replicated state, but did not say that a track's sources had ended. | `Picture::ending`. Dating re-reported ends at the last data was the alternative, and cannot help when the radar restarts with the leader. |
| doubles and new IDs after healing (8 of 150) | A radar dropped an end once a partition root had confirmed it, so the global root kept the old source and refused its successor. | Ends are kept until the global scope has them, and repeated with each upload. |
| untrue ages after healing (44 of 150) | A refused source copied the age of a stale track. Labelled data refreshed a track before its new sources were known. | No copy of older data. The first data after a gap waits one cycle for a sync. |
| a panic (1 of 300) | An election returned to the same partial scope. Its second registry issued IDs that it had just adopted from the radars. | The first registry is suspended and resumed. |
| no partial picture (12 of 300) | Noticing a lost majority, the election and the first transfer add up to over 3 s. Links with 90% loss carry beacons but no pictures. | The radar serves its own tracks once in four cycles. Doing so in every cycle would hide each larger picture that is under way. |
| a double after a pause (1 of 300) | The end was dated at the first list after the pause, so the restarted track seemed concurrent. | Ends are dated just after the last list that held the track. |
| no fresh track for 5 cycles after all heads died (10 of 1,000) | The root kept sending detours to dead heads. The radios carried ten times their load. | The root uses only heads that it heard in the last cycle. |
| ghosts in a partition (3 of 1,000) | A replica inherited tracks from an old saved picture, and could not learn their ends. | Inherited tracks over 4 cycles old are left out. |

Two wrong guesses:

- Combining every late stuck report in place also stopped the circling, but raised the seeds with
  headless tracks from 15 to 52 of 1,000. It was taken out again.
- Leaving out all inherited tracks made the first partial picture of `reference` hold 73 tracks, which
  turns the next delta into a keyframe.

## At full size

`reference` with three of five replicas killed at 12 s, and a client on a radar:

| change | violations of `partial_label` | first picture of the partition at the client |
|---|---|---|
| own picture while starved | 167,997 | 20.8 s |
| one transfer across changes of scope, as a delta against the last global picture (62 kB, not 725 kB) | 87 | 14.6 s |
| uploads hold only the labels that a partition changed; the client no longer counts an unrequested partial picture as a stall | 0 | 14.5 s |

On healing, the radars uploaded 7,200 labels instead of 220,000. A leader killed between a save and the
next sync made its successor send 146,588 labels. With the bindings dated from the previous picture it
sends 1,307, and the next picture comes after 306 ms instead of 350 ms.

## The second round

Seeds that break a promise other than `balance`. Changes to association, clustering and the mesh went
in at the same time.

| state | seeds |
|---|---|
| start | 31 of 1,500 |
| overdue tracks bypass the heads, from the first cycle on | 22 of the same 1,500 |
| the same, but not while the network forms | 8 of the same 1,500 |
| three later builds, each on fresh seeds | 16 of 2,400, 20 of 2,400, 22 of 3,000 |
| near the end, seeds from 40001 | 23 of 2,100 |
| end, seeds from 60001 | 13 of 2,100 |

Only the first three rows compare like with like, and the fixes were made on those seeds. On fresh
seeds the rate has stayed between 0.6% and 1.1%, because each later fix removes a kind that is rare.

| symptom | cause | fix |
|---|---|---|
| A radar delivers nothing for four cycles after its heads pause or die. | Reports are acknowledged hop by hop, so they can expire without the radar noticing. | [Overdue tracks](overdue-tracks.md) |
| a new ID after an outage of the majority | The 5 cycles for resuming counted from the end, not from when the root learned of it. | They count from then, and are 8 while the radar is not heard. |
| A stale track never merges with a fresh one. | A restart was published before its radar had reported the old end, and then its data stopped. | A new track waits up to 3 cycles for the ends, and is compared again before its first picture. One that is already coasting is not published. |
| a double after a failover | The new leader dated every source at cycle 0, so a restart seemed concurrent with the track that it resumed. | The sources of a track that is new in the last saved picture are dated at the picture before. |
| doubles after a failover just after healing | Radars dropped a partition's ends before the global scope had saved them. | They keep them until then. |
| A client on a radar gets a reset in place of ends. | A late picture was not served, which broke the chain of changes. | The node passes on the ends of each picture that it skips. |
| an out-of-date read, once in over 15,000 seeds | A replica that had just rejoined got a confirmation from another one, and then answered a remote client from its own older pictures. | It answers only if its own newest picture is the one that it has published. |
| an old list taken as fresh | Two pauses of equal length looked like a steady clock error, and a step of the clock hid a pause. | `crates/node/src/list_age.rs` |
| a gap after a one-way cut of the leader | Followers waited a whole lease for a leader that had stepped down. | Its status ends the lease. |
| late pictures after a failover at full size | Each late track postponed the closing of the cycle. | Under 3% of the missing tracks do not. In short runs at the reference load, the longest gap fell from 1,403-1,788 ms to 1,338-1,519 ms. |
| incomplete pictures for as long as the leader is jammed | It heard enough followers to keep its lease, but few tracks. | [It steps down.](partition-roots.md#a-jammed-leader) |
| missing targets in a partition | several | [Partition roots](partition-roots.md) |

At full size, simulated shortly before the last few fixes:

| scenario | seeds | runs without a violation | longest gap, ms | p99 track age, ms |
|---|---|---|---|---|
| `failures` | its own, 401 to 403, 405, 406 | 6 of 6 | 1,353 to 1,478 | 230 to 314 |
| `blackout` | the same | 5 of 6; seed 403 misses one target of the corridor once | 1,258 to 1,652 | 264 to 449 |

A later build passed both with their own seed, 411 and 412.

Two more wrong guesses:

- Waiting without a limit for a radar that is not heard kept the IDs, and left ghosts. 7 cycles was one too few.
- After a head dies, an aircraft's only data can be that of a slow radar, 400 m off. Fusing such data
  with the last precise estimate removed both known cases. But `air-formations` then failed on 11 of 48
  seeds instead of 7, so it was taken out.

## Still open

The goal that several thousand fresh seeds pass is missed. Most failing seeds break one promise for a cycle or two.

- Association among close targets: a false merge or split in a formation, or a resumption on a neighbour
  (40043, 42484). `arctic-slow-scans`, `harbour-restarts`, `air-formations` and `travelling-crowd` show the same.
- A radar restarts its tracks and is cut off before its data arrives. The old tracks must end after
  8 cycles or be ghosts, so the targets get new IDs (40456, 41418).
- A track breaks while a partition changes its root, and gets a partition's ID (40168, 41256).
- A partition root or a gateway is behind a link that loses 90% of its frames, or a one-way cut
  changes the root. The partial picture then lacks targets for a cycle (42396).
- A failover without a backbone can take over 3 s when several faults overlap (42187).
- After a late global picture, a client on a radar waits up to 2 s before it accepts a partial one.
- `balance`, in 16 of the last 2,100 seeds.
- Not traced: 41132, 41169, 41304, 41385, 41395, 42020, and the 13 seeds of the last run. In one of those,
  62662, the checker found nothing to check.

A seed shows its failure only with the build that found it, because any change of timing changes the run.
