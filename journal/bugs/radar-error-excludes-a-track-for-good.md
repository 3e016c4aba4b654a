# A radar error keeps a beacon or a helicopter from its track for good (open)

**Found by** the independent test of fusion, as a regression of the fixes for [beacons](beacon-stays-on-departing-boat.md)
and [helicopters](hovering-helicopter-merges-with-vessel.md).

**Symptom.** A vessel and its beacon stood apart to the end of the run after a radar error of 250 m for 2 s. So did a helicopter and
its marine radar track, if that started 500 m off.

**Cause.** A track that had once been elsewhere was assumed to be another target, which takes every radar position for true.

**Attempt, reverted.** Another target covers the distance by its velocity, whereas an error just ends. The root integrates the track's velocity since the
fix that excluded it. If the position that this gives for that time fits the fix, and not the track's own position of then, the exclusion ends.
Only the first fix of an exclusion is tested, so an outlier of a rescuer that has arrived ends none.

| runs of 100 that end with a double; one radar, errors in all directions | before | after |
|---|---|---|
| beacon, 200 m for 4 s | 62 | 18 |
| beacon, 200 m for 25 s | 84 | 47 |
| beacon, 250 m for 4 s | 99 | 5 |
| beacon, 250 m for 25 s | 100 | 27 |
| beacon, 500 m for 4 or 25 s | 100 | 0 |
| helicopter, 400 m that fade in 10 s | 61 | 0 |
| helicopter, 400 m that fade in 60 s | 63 | 27 |
| helicopter, 700 or 1,500 m that fade in 1 to 60 s | 100 | 0 |

On real processes, the beacon was then duplicated in 5 pictures. The helicopter did in 25, with an error that lasted 20 s.

**Failed first.** Each version also ran up to 4,900 encounters of two targets: returns, circles, approaches and hovers, with tracker lags of up
to 30 s, outliers and noise.

- With the errors of the integral in both tests, and the radar's bias counted twice, only half of the beacons rejoined at 250 m.
- With one refuting cycle, an outlier onto the beacon merged it with its rescuer: 7 merges in 100 runs, against 2. The last version took 5 cycles.
- With a test in two dimensions, noise across the offset and a lag along it merged 9 of 100 returning boats. The last version tested only along the offset.

**Cost.** Without outliers, no count of these encounters changed. With outliers of 400 m, 1 more beacon of 600 merged with its rescuer. Of 600 helicopters
that start within 500 m of a vessel, 381 stayed apart, against 433. Outliers had excluded vessels that are too near otherwise: without them, 337 stay apart.

**Why it was reverted.** The independent test of that change found two regressions on real processes. Each ends a distress track, which is worse than a double.

| sites at which a beacon merged with another vessel | without | with |
|---|---|---|
| a newly acquired rescuer states a speed of 0 for 60 s | 0 | 27 of 36 |
| the same for 30 s | 0 | 5 of 12 |
| its stated speed converges in 120 s | 0 | 5 of 12 |
| a vessel 300 to 350 m away has an outlier onto the beacon, for 2 or 3 scans of 2.5 s or one of 6 s | 0 | 48 of 48 |

The attempt assumed that a stated velocity has converged, and it counted cycles as if each were an observation. Counting observations would
not cure the first three rows: a track that moves without a stated velocity is the very input that the attempt took for a radar error.

**Tests.** The expected failures `a_distress_beacon_rejoins_its_vessel_after_a_short_error`, `a_distress_beacon_rejoins_its_vessel_after_a_long_bearing_error`
and `a_helicopter_joins_its_radar_track_after_an_initial_error`, and as a control `outliers_of_a_rescuer_do_not_end_the_track_of_a_distress_beacon`.
