# Late rows, and late tracks

**Problem.** On a full channel the picture was wrong, and not only late. The independent analysis of c7adeaa traced the doubles to two assumptions:
that all evidence for a decision arrives in one cycle, and that a track without rows for 3 cycles has lost its target.

**Kept rows.** A track keeps the newest row of each single source that is no part of its data: one that a newer cycle has displaced, one that came late, or one of a redundant
source. For 5 cycles such a source can move on that row, with the row's own cycle. A row enters a history once. After that it is loaded only for a conflict, and confirms nothing.

**Late tracks.** The survey records the last cycle in which a working radar has logged a source of a stale track as current. While that is newer than the data, the track is
no predecessor, takes proposals, and keeps its history. The track of a dead radar has no newer statement, so it behaves as before. Alignment, transponders and responsibility still need data.

| option | verdict |
|---|---|
| Raise the limit of coasting to 10 cycles | The first trial. It also applies to real outages |
| Score every kept row in every cycle | Counts one sample five times, and multiplies the work of an overloaded root |

Simulated, seeds 1 to 24, with `warmup_s = 1`, before and after. Both changes were measured only together, and before the last point below.

| violations | `saturated_channel`, 30 cycles | `saturated_corridor` |
|---|---|---|
| `double` | 136, 19 | 107, 5 |
| `id_changed`; `id_moved` | 7, 5; 0, 0 | 2, 0; 1, 0 |
| `track_too_old` | 64,002, 45,958 | 51, 18 |
| `missing_target` | 99,106, 97,059 | 61,235, 60,981 |

**Wrong at first.**

- A redundant source can have both an input and a newer kept row. It became two elements, and the root panicked. The totals showed that only as more missing targets, with fewer doubles.
- Keeping a row was not enough. Only fusing reopened a confirmed source, so one whose rows were always a cycle late kept a wrong binding for good. The survey now tests each new kept row against the track.

**Tests.** `crates/fusion/tests/lateness.rs`. Both failed before.

**Not done.** A label version in fused rows. Time and memory at full size were not measured.

## Restarts whose rows are late

The independent test of the changes above still saw 5 to 11 changed IDs in a run, on real processes at 0.15 Mbit/s. The invariant had been built for rows of bound
sources. A restarted track is a new source, and two timers ran from its birth, however late its first row was.
See [the untrue end](bugs/late-restart-loses-its-id.md), and [the second ID](bugs/late-restart-skips-its-wait.md).

| option for the end | verdict |
|---|---|
| Wait while the radar has any unbound birth of the window | In a backlog it always has, so every vanished target is a ghost. Not built |
| Send restarts ahead of the other new tracks | Reports fail for 10 s at a time while requests pass. Not built |
| The request names the restarts, and the root waits for their reports | Right, but stale for as long as reports fail, and then too old to resume. Not built |
| **The request that passes the window carries their rows** | The root cannot know that the window has passed without having them |

One radar with 400 ships and 8 breaks a second, at 20% loss, simulated. Violations of `stable_ids` in 6 seeds:

| Mbit/s | before | with the rows |
|---|---|---|
| 0.08 | 11 | 4 |
| 0.04 | 68 | 7 |
| 0.02, where most replies are lost | 94 | 72 |

**Wrong at first.** The root waited while the radar had more unlabelled restarts than a request holds. At 0.02 Mbit/s no label arrived, and ghosts tripled. It now waits until each has
been in two requests. The rows also made fresh tracks that no load accounted for, so the root now states them as headless.

On real processes, the tester's script changed 6 IDs at b0aae58e, all by an untrue end. With the rows alone, three seeds changed 8, 6 and 2, none by an end. With the longer
wait too, before it was limited to rows that are 2 cycles late, they changed 0, 2 and 4. Each such pair is a second ID for one or two pictures, which is then merged.

## Still open

- Those second IDs. In each, one radar restarts its track while the rows of the other radar are late. They were not traced further.
- The three traced changes at 0.04 Mbit/s had a second break soon after the first, so that no row of the source between them was left to send.
- `overload` at b0aae58e (110 cycles, one seed) and 12 seeds of `channel_surge` had no ghost and no untrue end outside their excused time, and `csma` was not run. Requests that are over 2 cycles old
  are still dropped. That is the suspect for the 1 and 3 ghosts in 2 of 12 runs of `up scale` on overloaded hosts, where pictures came seconds late. They were not traced.
- That run had 4 moved IDs. In each, a new source joined the track of a target that passed within 200 m, while its radar's own source of that target was still withheld or redundant. Only the
  radar knows that rival, so a fix needs it in the report. It was not tried.
