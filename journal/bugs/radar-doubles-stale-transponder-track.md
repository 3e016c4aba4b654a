# A radar that found a stale AIS track made a second track

**Found by** the independent test of clients.

**Symptom.** 25 s after a ship's only receiver died, a radar acquired it. Two tracks stood 2 m apart until the stale limit.

**Cause and fix.** Only emitters with a fresh fix were associated. One that has a track of its own now always is. It
takes only a free radar track whose data began after its fix, and only beyond doubt, since no further fix can decide.

**Tests.** `a_radar_that_finds_the_stale_track_of_a_transponder_continues_it`,
`the_stale_track_of_a_transponder_does_not_join_another_ship`.
