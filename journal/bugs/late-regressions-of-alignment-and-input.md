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

Two are open, since each has the same input as a valid case:

- **Delayed from the start.** Fixes that are 60 s late, and current fixes on a node and a radar whose clocks are 60 s fast, give the same sentences at the same readings of the node's clock. Refusing them [hid every target](fast-clock-refuses-own-position.md) of the second installation.
- **Saturated SSR age.** A straight flight on primary plots gives the same records as the prediction of a tracker that never sets CST. Stale hides no target, and shows no prediction as fresh. The PSR and SSR flags of I062/080 could decide it for a tracker that sends them; that was not tried.

## Fixes

- **Rotation.** It is attributed only if the matches are 50 times likelier with it than with a translation. That alone failed: searches repeat, and noise once reached a log-likelihood ratio of 9.4. So a search must also outweigh the earlier ones that favoured a translation. Over 100 seeds of 120 cycles, the healthy radar is rotated in 2 (before: 77), which `noise_does_not_turn_a_position_error` shows. A heading error of 10° with 5 compact ships is corrected in 79, as before. Cost: a rotation that the shape of the group does not show stays uncorrected, with an alarm for both radars.
- **Long outage.** A track that expires leaves its state as an earlier track.
- **Repaired position.** A removal clears `gross_bias` with the estimate. That alone failed: `record_boot` dropped `gross_bias`, so a repair in the first request of a boot went unnoticed. It now stays while the solver has an estimate. A radar also ignores an estimate in the reply that removes its correction.
- **Rotation, again.** The first search could still decide alone. All searches now form one sequential test, which needs 14 nats. The healthy radar is rotated in 0 of the 100 seeds, and in 4 of 900 others (`repeated_noise_does_not_turn_a_position_error`).
- **Manual position.** It is ignored while the last measured speed, or its own, exceeds 1 m/s. Cost: a vessel that then stops has `no_own_position` until a log or a receiver measures that, or the node restarts. A node that starts on a manual position without a speed takes it for a fixed site.
- **Fast boat.** A pair of an air and a surface track [forms only above 40 m/s](shared-feed-doubles-helicopter.md) again.
