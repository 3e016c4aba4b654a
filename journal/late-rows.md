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

**Not done.** Ghosts from late pages of the source log, the wrong ages of `capacity`, and a label version in fused rows. Time and memory at full size were not measured.
