# A radar that is degrees or kilometres off

The search and its evidence have changed since: see `bugs/dense-traffic-defeats-registration.md` and
`bugs/regular-pattern-moves-radar.md`.

## The problem

The bias solver is linear, and learns from targets that are already associated. A radar that is 10°, 90° or
kilometres off associates with nothing, so each target that it shares gets a duplicate track.

## Options

| option | verdict |
|---|---|
| Quarantine the radar | Not built. If it is wrong from its start, its duplicate tracks can never end with a true reason, and its sea is unwatched for as long as the fault lasts. |
| The radar undoes any jump between two of its own lists | Not built. It cannot tell a fault from its repair. |
| **The root finds a rigid transform, and the radar applies it to its list** | Chosen. Everything after the list, the radar's own partial picture included, sees a healthy radar. |

The transform has two origins, and one search (`bias/registration.rs`).

- **Jumps.** A single source that is over 5 RMS errors from its track waits for the close of the cycle. If one
  gross transform explains many jumps of a radar that others have agreed with, they are dropped.
- **Contradiction.** A radar has more single-sensor tracks in others' coverage, and misses more tracks, than it
  shares. Its single-sensor tracks are then registered against the tracks around it, by RANSAC.

The correction is absolute, and each sync request states the one that the radar has applied. So a new root adopts
it, restores it after a restart of the radar, and never corrects twice from one list. It is no part of
`BiasEstimate`, which every report carries. While all radars agree, the cost is one distance for each source that
travels singly, four counters in the survey, and one byte in each request and reply.

## What went wrong

"Sparse" is 7 boats and 150 targets in 50 × 25 km. A run has 65 cycles, and the fault lasts for 25.

| symptom | cause | change, and its own gain |
|---|---|---|
| IDs changed at a sudden 90°, and sources joined tracks 4 km away | The manoeuvre monitor took the step for an acceleration of every target, which widened all gates to kilometres. | It ignores a list of jumps. Sparse, sudden 10°: 6 of 10 runs held, then 30 of 30. |
| 10° with 1 km left an error of 170 m | The root composed the correction with the radar's position from before the jump. | It waits for the next request. With the next row, 0 of 20 runs with failovers held, then 20 of 20. |
| A healthy radar jumped by 1.7° after a failover | The new root solved statistics that held the faulty radar. | Heads leave out groups with a gross outlier, and one step of the solver is at most 2°. |
| A radar with a slow scan stayed suspended for good | Tracks that had begun in the wrong frame kept jumping, and were never updated. | Only a majority is corrected. A minority that stops growing is accepted. |
| Of two radars, the healthy one was turned | Both contradict each other. | The smaller shift for each inlier wins, a shift waits 3 cycles, and a corrected radar corroborates no other. |
| Sudden 10° fell to 25 of 50 when heads began to estimate headings | The near tracks passed the gate, and the head split the error between the radars. | A radar with 30% of outliers calibrates nothing: 47 of 50 on other seeds. |
| Three overlapping floods of 1,500 false tracks gave three false corrections in 45 cycles | Each radar misses the others' clutter, and 4 inliers among thousands are chance. | A radar with over 20 shared tracks is contradicted only by shared ones, and a transform must gain more than it undoes. None in 30 cycles, in which there had been at least two. |

## Results

Simulated runs in which every promise held, on seeds from 301 that were not used before.

| geography | no fault | from the start: 10°, 90°, 3.6 km | sudden: 10°, 90°, 3.6 km |
|---|---|---|---|
| `small`, of 5 | | 5, 5, 5 | 5, 5, 5 |
| sparse, of 50 | 50 | 49, 49, 47 | 48, 50, 50 |
| sparse with the boats of `field`, of 20 | 15 | 90°: 9 | 90°: 14 |
| two radars, of 20 (the shift is 2 km) | | 10°: 7; shift: 0 | 10°: 17; shift: 19 |

With the leader killed within a second of the start and of the end of a sudden fault, 40 of 40 sparse runs held.
`field`, `surge` and `biased` made no correction in 45 cycles.

The misses are of four kinds.

- A radar that is wrong from its start shows wrong tracks until it is contradicted. In a short run with few
  radars, that exceeds the 1% of `accuracy_optimistic`, or the limit of `velocity_error`.
- With fewer than 4 shared targets there is no evidence, and the duplicate tracks stay.
- Of two radars of which one is shifted from its start, no data tells which.
- At 10°, a near track can move by less than a jump, and pull its fused track out of the gate for a cycle or two.

## Two independent references, or an operator

The rules above moved a radar on the word of one witness, or of its own earlier tracks. Each had a world in which a healthy radar was moved: noise that
resembled a rotation (4 of 1,000 layouts), jumps of the healthy radar's sources (8 of 1,000), and the reset of a drifted compass. Six kinds of attribution had grown to patch them.

Now a correction needs two radars on different platforms that hold the matched tracks, or the radar's configuration. The removal of a correction needs one,
since the radar's own data is the other. Anything weaker is a suspected error: it raises the alarm, and `accuracy_m` grows by 0.71 of the displacement that it would
cause. It ends when a radar of another platform agrees on tracks that it would move. The rotation evidence, the polar fit and the attributions are deleted. The detection of a jump
from a radar's own tracks stays, since without it that picture would be false without an alarm.

| step, on 20 layouts of two radars and a compact group | layouts with over a tenth of the tracks beyond 3 `accuracy_m` |
|---|---|
| a shift of 800 to 2,500 m: only found transforms widen | 10 |
| also a lasting contradiction, by the distance of the centroids | 0 |
| a heading error of 3° to 15°: only found transforms widen | 8 |
| also the common bias of two platforms without the limit by their positions | 6 |
| also a lasting contradiction | 5 |

The 5 have most sources bound to other targets by chance, so that the radars seem to agree.

The solver explains a shift of one of two radars by a rotation of both about their centre. With that displacement in the common bias, 12 of 200 layouts with a
sudden moderate error have such tracks, against 51, and 12 of 200 with the heading error above, against 24.

**Cost.** Of two radars, a heading error is no longer corrected, and shared targets are duplicated until the operator declares it. Two healthy radars that lack each other's
targets inside their stated coverage have a wide `accuracy_m` beside their alarm.

## What `status` says of two radars

With targets near both radars, 10° stays within the gates, and the solver gives each radar about half. `status` called both misaligned, by 3.9° to 5.5°.
The shares come from the prior alone, so each radar is now listed as contradicted, with the error that it has if the other is right: 8.7° to 9.5° in five layouts, and 5.4° in one with chance bindings.
The estimates are unchanged. With 8 to 12 targets within 1 km, and once with 30, the learned error scale absorbed the difference, and no alarm came; `accuracy_m` held.
