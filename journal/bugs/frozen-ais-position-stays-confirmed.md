# A frozen AIS position stays confirmed

**Found by** the independent test of clients and connectors. A ship froze its position, stated a speed of 0 and sailed on at 3 m/s.
It was `confirmed` up to 698, 721 and 737 m, at an `accuracy_m` of 85.

**Cause.** A fix is a misfit only if the track is more likely another target. In an empty sea, with one uncalibrated radar, that takes this distance.

**Failed attempt.** The distance test for rare fixes (`measure_departure_m`) was applied to all fixes, and then only to those that state rest.
Over 10 seeds, both cut the distance from 636–756 m to 201–294 m. But both marked true positions, if the only radar, 6 km away, had a heading error.
These are the pictures with `disagrees`, of 2,000:

| heading error | unchanged, ship under way | all fixes, ship under way | fixes at rest, ship at rest |
|---|---|---|---|
| 1° | 0 | 0 | 0 |
| 2° | 0 | 18 | 72 |
| 2.5° | 0 | 618 | 1,080 |
| 3° | 0 | 1,826 | 1,981 |

**Open.** `a_frozen_position_is_not_confirmed_400_m_from_its_ship` is an expected failure.
Not tried: testing the growth of the offset since the binding, in which a constant bias cancels.
