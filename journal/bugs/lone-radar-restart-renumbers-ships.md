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

**Cost.** An independent test refuted the assumption that a compass that settles anew costs no more than before. With a step of 0.4° to 0.8° at the restart, 139 to 178 of 400 ships keep their IDs, against 202 to 223 at c7adeaa. Without a step, 400 do, against 228. No ID moved to another ship.
