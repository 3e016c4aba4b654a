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

Other changes went in between these rows, so the differences are not those of one change alone.
No seed has broken `saved_cycles`, given an out-of-date read, or left a replica behind.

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

## Still open

The goal of 1,000 passing seeds is missed. Of the 39 that fail, 25 break only `balance`.

- `balance` in thin networks: a radar or a group whose route to every head is out for a cycle, two or
  three heads that cannot be evened, and a redirected report that two heads count (seeds 9, 107, 170, 410).
- A stale track of a radar that has just gone silent never merges with an older fresh track (319).
- Two targets that each have one source at the edge of its range are merged, or a stale track resumes on a neighbour (131).
- A partition whose parts are joined only by links that come and go changes its root, and misses targets for a cycle
  (305; the cause is inferred from the geometry).
- A client on a radar gets a reset in place of the ends of a picture that was saved over 2.8 s late,
  because such a picture is not sent over the radio (890).
- After all heads have paused, a radar can deliver nothing for four cycles. Seed 4, which is in the fixed
  batch, showed this at the commit "Record the open failures of the fault search". It passed again one
  commit later because the timing changed, not because of a fix.
- Not traced: a few tracks that are too old or unlisted for a cycle or two after a fault (80, 196, 205,
  470, 517, 701), and seeds 544, 722, 932 and 963.
