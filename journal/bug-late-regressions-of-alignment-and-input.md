# Six regressions of alignment and sensor input

The independent test of the last changes found them on real processes.

| how it showed | cause | test |
|---|---|---|
| A radar was 1,200 m off, and its healthy neighbour was rotated by 5° | Over a compact group, a shift resembles a rotation about the distant radar, and the prior favours the rotation | `a_position_error_near_a_compact_group` |
| A compass that was repaired in an outage beyond the stale limit kept its correction | Expired tracks left no earlier states for the test of a repair | `a_repair_during_an_outage_beyond_the_stale_limit` |
| A repaired position error of 300 m kept its alarm, and a later outage applied it again | The repair cleared `gross_bias`, and `correct_radars` refilled it from the obsolete estimate | `that_the_solver_still_estimates` |
| An own position that is delayed from the node's start, or manual under way, counts as current | A constant delay equals a fast clock. Mode M is accepted for fixed sites, and so from any sender | `delayed_from_the_start`, `a_manual_position_of_a_moving_vessel` |
| A helicopter that follows a boat at over 15 m/s hides it on a shared feed | `is_same_aircraft` takes the boat for the helicopter without its altitude | `follows_a_fast_boat` |
| A track with only an SSR age stays stale once its transponder is silent | A saturated age outweighs CST = 0 | `after_its_secondary_age_saturates` |

The last three are open, and no fix was tried. Each is the cost of accepting a similar, valid input. Possible evidence to tell them apart: earlier motion of the sender, an explicit SFC flag, and CST = 0.
