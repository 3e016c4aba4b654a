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

## Fixes

- **Rotation.** It is attributed only if the matches are 50 times likelier with it than with a translation. That alone failed: searches repeat, and noise once reached a log-likelihood ratio of 9.4. So a search must also outweigh the earlier ones that favoured a translation. Over 100 seeds of 120 cycles, the healthy radar is rotated in 2 (before: 77), which `noise_does_not_turn_a_position_error` shows. A heading error of 10° with 5 compact ships is corrected in 79, as before. Cost: a rotation that the shape of the group does not show stays uncorrected, with an alarm for both radars.
- **Long outage.** A track that expires leaves its state as an earlier track.
- **Repaired position.** A removal clears `gross_bias` with the estimate. That alone failed: `record_boot` dropped `gross_bias`, so a repair in the first request of a boot went unnoticed. It now stays while the solver has an estimate. A radar also ignores an estimate in the reply that removes its correction.
- **Rotation, again.** The first search could still decide alone. All searches now form one sequential test, which needs 14 nats. The healthy radar is rotated in 0 of the 100 seeds, and in 4 of 900 others (`repeated_noise_does_not_turn_a_position_error`).
