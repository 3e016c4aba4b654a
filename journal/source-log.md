# The source log and the root state

## Problem

21 known issues had one cause: a root merge inferred what a radar could have stated. A source was named
by a reusable 16-bit number, its end travelled on two unordered paths, and the client's picture was the
whole checkpoint. A new leader estimated each birth from the ages in two pictures, with a start margin
and an end margin, and the radar repeated ends under shifted dates to suit those margins. Each fix
exchanged one error for its opposite: an end that was ignored moved an ID, and one that was applied
ended a live source.

The invariant is now: a merge's view of a radar is a prefix of that radar's log, and each entry saves
its length.

## The serial number

| option | cost | verdict |
|---|---|---|
| A counter of births | An unlabelled row needs the counter and the sensor's number, because a picture lists a new source before its log entry arrives. `Source` grows from 8 to 12 bytes in every track, and every user of it changes | not built |
| A generation for each number | The same change of `Source`; it gives no time of birth | not built |
| The cycle of the birth | Free, but cycles jump in both directions with the network time | not built |
| The number, and the index of the first list | A row already had the lists since its birth, so a message adds one index for each radar. A live number has one birth, so `Source` and the keys of the bindings stay | chosen |

## The log

Sending every event would replay a long partition's clutter. A page instead has the net effect of a range
of lists: the live sources that were born or changed in it, and the ends. Any other source that was born
in the range has ended. A snapshot is the same message with a base of 0, and a page can be applied
twice, or after a gap, since each of its statements is true by itself. Large pages are cut by track
number. Cutting by list cannot divide a cold start, and a snapshot would restart whenever an end left
the radar's queue.

A page starts at the saved prefix, not the applied one. That sends each event about twice, and spares
every radar an exchange after a failover.

No picture waits for the log ([the trial](bugs/ends-lost-with-the-leader.md)). Where a row is wrong
without its log entry, the row waits instead: a barometric altitude, and a source that has coasted since
before its boot. Without that, a restarted node lowered `observation_age_s` from 24 to 5 on real processes.

`simulate`, 30 s, seed 1, one run each; the log and the first root state, without any other change:

| scenario | bytes on air a cycle, before and after | p99 track age |
|---|---|---|
| `reference` | 4,596,187 and 4,622,252 | 110 and 98 ms |
| `shared-channel` | 3,941,106 and 3,907,158 | 633 and 565 ms |

One seed does not show a gain in age.

With coasting in the log, the root no longer asks for, or waits for, a source that has no data. On 30
seeds of `radar_outages`, that cut the bytes on air by 13% (29 seeds better) and the p99 age from 1,342 to 1,215 ms.

## The root state

It is a trailing section of the log entry, so the API serves the entry's prefix without encoding again.
A separate entry type would have changed the replica, the archive and the backups for the same bytes.
Its tables hold lists of integers, so a module adds state without wire code.

Bytes of a steady entry of `reference`, whose picture takes 63,000:

| part | first version | now | change |
|---|---|---|---|
| live sources | 4,650 | 1,620 | one set of columns for all radars, in place of a table for each |
| sources ahead of the log | 1,700 | 0 | they join the live sources, where they arrive a cycle later anyway |
| recent labels | 1,330 | 80 | only where a label is later than the birth |
| vacancies | 3,100 | 40 | only for stale tracks and reboots |
| radars, errors of stale tracks | 270 | 260 | |
| share of the picture | 17% | 3% | |

The first version was landed unmeasured on slow radios, where roots without a backbone pay for each byte.

The errors of fresh tracks are not saved: their next report replaces them. A track that goes stale in
the very cycle of a failover therefore has a default velocity variance.

## Observation ages

`observation_age_s` had to be the age of a *listed* source. The root bounded it by each radar's oldest
observation, which one coasting track raised for all others, and which no picture saved. It is now the age
of the newest observation in the track's data. That deleted three flags of a track, a saved table and
the bounds of the radars.

## When a track is lost

A radar that reports an end and is then cut off looks the same whether or not its local track restarts.
The root said `lost` after 8 cycles, and 4 of 6 scripted restarts got new IDs. The track now stays stale until
the log has passed the 3 cycles after the end, and all 6 keep their IDs. The ghost rule demanded the
opposite, so it changed too, in exchange for a stricter `stable_ids`.

That rule had been widened to reboots and missing pictures. Only a cut makes the wait necessary, so the rule was restored, and
6 of 400 generated seeds then had a ghost. A heavily jammed radar looks like one that is cut off, so no rule is right in both worlds.

| option | result |
|---|---|
| Never wait | No ghost, but a track that restarts or is handed over in a cut loses its ID. Rejected on paper |
| Do not wait for a target that has left the range | Rejected on paper: it would have cleared 1 of 8 traced seeds, and a handover within a partition is where the wait keeps an ID |
| **Do not wait for probable clutter** | 7 of the 8 traced ghosts were false tracks of 2 to 7 cycles. None of those seeds has one now |

The traced changes of ID had the opposite cause, an end that came too early:

| case | before | now |
|---|---|---|
| The roots stop within 3 cycles of an end. Their first picture ended the track before its restart was associated | 12 of 12 scripted runs changed IDs | 0 of 12: the time counts from that picture |
| A returning radar has reused the number, which ended the track at once | 4 of 12 IDs in a scripted pause | 0: only after 2 cycles of requests |
| A rebooted radar has stated its sources, and is cut off before their first report | 31 changed IDs on one generated seed | the track waits |

## Wrong guesses

- The ghost rule first waited only for a cut in the 3 cycles after an end. 6 of 64 generated seeds then
  had ghosts. The statement leaves in the middle of the third cycle and is saved in the fourth, and
  outages of under a step are invisible to the connectivity. The rule now covers 4 cycles, reboots and
  missing pictures. A leader's death together with a restart of the radar can still exceed it, as can
  a radar that is jammed but not cut off: 1 of 200 fresh generated seeds had a ghost, and 0 of 832 before.
- A page and an upload of labels each had a full budget. Together they never fitted a slow link, and
  the exchange stalled for good.
- Without root state, the last observation of a track with one source seemed to date that source. It
  can be that of another radar's ended source, and moved an ID in 20 of 3,840 cases. Any end now
  ends an undated binding; the source then resumes its track.

## What remains

An end in a report that is lost, from a radar that is cut off before its next request, looks like a lost
row. The track is stale in both worlds, but lists an ended source in one (`unsaved_ends`: 3 of 24 seeds,
6 before). A node that restarts just before a picture is likewise unknown to it (`brief_restarts`). Two
handovers during one cut need the kinematics of the middle source, which the log does not carry.
