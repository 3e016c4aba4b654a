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

## Doubtful IDs, and congested routes

The causes and the fixes are in [one file for the IDs](bugs/overload-issues-doubtful-ids.md) and [one for the exchange](bugs/congested-relay-starves-radars.md). All runs are simulated,
without warm-up or excused time. The host was saturated, so each variant had few seeds, and only large steps mean anything.

| which new track waits for its ID | doubles in 8 seeds: `channel_surge` | `saturated_corridor` | verdict |
|---|---|---|---|
| none | 268 | 37 | |
| any with a rival within 4 nats, or blocked | 15 | 18 in 12 | Hid 250 of the corridor's 1,400 ships for 10 cycles |
| only with few neighbours, and no blocked one | 130 | 19 | |
| a likely rival, or one blocked source | 25 | 2 | |
| that, until newer data, without a limit in cycles | not run | not run | A track without an ID gets few rows. `overload` lacked 50 to 190 targets after 57 cycles |
| that, outside a crowd and for 9 cycles, also in any backlog | 23 | not run | A slow root formed its picture too late |
| **that, only on an overloaded channel** | 75 in 16, against 459 | 7 in 16, against 39 | |

| the exchange; `overload` with its surge from 16 to 38 s, one seed | ghosts | `saturated_channel`, 16 seeds: too old; doubles |
|---|---|---|
| before | 23,826 | 72,245; 6 |
| late replies, and long pages | 21,651 | 62,723; 14 |
| that, and a lifetime of 3 s for all urgent requests | stopped, since it starved more radars | |
| or replies to long requests ahead of the tracks | 40,303 | 101,951; 13 |
| or one request in 3 s after two losses, with that lifetime | only with the last and the next: 7,919 and 10,599 | 73,898; 24 |
| **or 30 claims while the round trip exceeds 0.9 s** | 4,380, and 25,376 with the final code | 45,034; 4 |

The urgent replies and the backoff are in the commit "Pace the requests of starved radars". The last three figures of `saturated_channel` lack the changes of the second row.

**No gain is shown for `overload` at full size.** The final code had 25,376 ghosts and 330 doubles, against 23,826 and 232, and 1 changed ID against 10. The spread between two runs is as
large as any effect. Both runs with the backoff had few ghosts, so it deserves more seeds. `shared-narrowband`, from cycle 20 to 55 and still with the backoff, had no double and no
unlisted source, against 1 and 5,019.

**Cost.** In `channel_surge`, 49% more tracks are too old, and 3% more targets are missing. In `saturated_channel`, 15% more sources are unlisted.

**Requests of an outage counted as carrying their restarts.** After 6 s without a reply, the radar stated that no row was to come, and 19 IDs ended. The counts now start again after
three unanswered requests, and for another scope: 4 IDs. I first suspected the labels of a partition, and a wait for those changed nothing.

## Still open

- A second ID for one or two pictures, where one radar restarts its track while the rows of the other are late.
- A second break soon after the first, so that no row of the source between them is left to send.
- In `overload`, one chain of relays carries the corridor and most of the surge, at its share of one channel. Some radars still complete no exchange for many seconds, so their ends are
  late and their tracks are ghosts. Two tracks that are both stale do not merge.
- Moved IDs. A new source joins the track of a passing target while its radar's own source of that target is withheld or redundant. Only the radar knows that rival. Nor does the test of
  a new responsible source find a neighbour within about 150 m.
- One wrong age in seven runs of `overload`: a split track showed data of one cycle, and then of an earlier one. Fused rows still have no label version.
