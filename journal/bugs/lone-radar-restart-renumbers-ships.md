# The restart of a lone radar renumbered distant ships

**Found by** the independent test at the limits at c7adeaa, find 2.

**Symptom.** 150 of 400 anchored ships at 50 km, at least 240 m apart and plotted within 8 m, got new IDs.

**Cause.** A radar that shares no target states its starting heading sigma, 436 m there. The resumption took that for independent noise in a track and in its restart, so every neighbour on the same range was a rival.

**Fix.** Two tracks of such a radar are also scored without that error, and the higher score counts.

| option | verdict |
|---|---|
| An equal track number as evidence | Helps only if the sensor has not restarted, and a sensor that numbers by bearing misleads it |
| Subtract the exact variance | A report rounds variances by 19% and limits their ratio to 19, so the remainder is bounded by the variance in range instead |

**Test.** `a_lone_radar_keeps_the_ids_of_distant_ships_that_it_tells_apart`, which failed before.

## The second fix

That fix was incomplete. With a compass that settles 0.4° to 0.8° off, only 139 to 178 of 400 ships kept their IDs. The independent test of the core at its limits, find 3, also
lost IDs without any step, among ships 220 m apart at 25 km. Without a fault, 40 to 50% of those tracks carried `possibly`.

| cause | fix |
|---|---|
| Each pair chose its own heading step, by taking the higher of two scores. A neighbour 300 m across the beam then scored 12.0, against 12.4 for the ship itself | One step is estimated for the radar, from its new tracks together. Where three quarters of them agree, only the score at that step counts |
| A query examined the first 4,096 gates in the order of the cells, so among over 2,000 wide gates it could miss the nearest | The nearest cells come first |
| The hints between two tracks of one radar used the heading error too | They do not |

IDs that changed or moved, in one run each:

| ships | before | after |
|---|---|---|
| 400, simulated, with steps of 0°, 0°, 0.2°, 0.4°, 0.5° and 0.8° | 2, 4, 178, 268, 281, 200 | 0 each |
| 400, on real processes | 10 and 30 | 0 |
| 2,500 | 57 to 68 | 4 |
| 5,000 | 52 changed, 10 moved | 8 changed |

**Wrong at first.**

- The step with the greatest sum of supports, and a lead of two matches, moved about 2,000 of 5,000 IDs. The queries lacked the true predecessors, so a shift by one row of the anchorage won. That showed the second cause.
- A lead of 15% then accepted no step, since a report's rounding leaves the variances so wide that a shifted row has nearly the same sum. Counting the tracks that prefer their match needs no scale.
- Tracks that had resumed stayed in the sample without their predecessors, and outvoted the rest.

**Tests.** `a_lone_radar_keeps_the_ids_in_an_anchorage_although_its_compass_settles_anew`, `the_heading_error_of_a_lone_radar_links_no_ships_that_it_tells_apart`,
`a_query_among_more_wide_gates_than_it_examines_finds_the_nearest`.

**Open.** The remaining IDs were not traced; that rounding probably leaves the closest ships rivals. About 10% of the 5,000 tracks still carry `possibly`. Every ship is shown twice, linked, for one picture.
