# A track break or a new leader merged two targets

**Found by** the sweep of seeds: `missing_target` in `harbour-restarts`, `squall-line` and `harsh_sensors`. A radar held a boat and a neighbour, up to 600 m apart. As soon as it lost the boat, the neighbour's track was merged into the boat's.

**Causes.**

1. The 25 nats against a source that has overlapped the ended one applied only if that source moved. If the boat's track was a suspect too, it moved to the source for free. The lower odds of the two directions now count.
2. They applied only if the ended source was over 3 cycles older. Two sources of equal or unknown age, as after a start or a failover, had no cost. Each cycle in which the root had both tracks now costs 2.5 nats, as it does for a coasting track.
3. A new leader starts with the prior share of long hulls, and so merged tracks up to 370 m apart that its predecessor had kept apart. Tracks that have long stayed two are now compared with the observed share alone.

| `harsh_sensors`, seeds 1000 to 1039 | `missing_target` | `double` | `track_too_old` | ambiguous |
|---|---|---|---|---|
| before | 186 | 123 | 7 | 923 |
| 1 | 193 | 138 | 7 | 867 |
| 1, and 2 over the whole lives of the sources | 110 | 163 | 13 | 778 |
| the same, up to 10 nats | 119 | 159 | 14 | 740 |
| **1 and 2** | 133 | 131 | 8 | 775 |
| also up to 4 nats for each radar between two tracks of several sources | 117 | 150 | 11 | 722 |

With 1 and 2, on seeds 1000 to 1007, `missing_target` fell from 17 to 9 in `harbour-restarts` and from 18 to 8 in `squall-line`, where `double` went from 13 to 14.

**What failed.** For 3, the first guess was that a restored source counts as too old to be clutter. Treating it as young saved 6 of 51 false merges in the test's sector; the observed share saved 49.

**Still open.** Most remaining doubles of `harsh_sensors` and `squall-line` are a source with an error of 150 m to 6 km that lasts for several scans. None of these helped (131 doubles and 133 missing without them):

| attempt | `double` | `missing_target` |
|---|---|---|
| The confirmed sources of a track never leave it for a new group | 132 | 132 |
| Also, a track never moves to a smaller one that is movable itself | 141 | 131 |
| The first, and 4 nats more for a settled source where outliers are common | 132 | 130 |

**Tests.** `a_track_does_not_move_to_a_source_that_has_overlapped_its_own`, `a_source_does_not_fill_the_break_of_an_equally_old_one_of_its_radar`, and `a_new_leader_does_not_merge_clutter_with_a_boat_that_its_radar_misses`.

**Cost.** If the ended source was the wrong one, the right one can stay a duplicate for up to 10 cycles.

**Clutter in a sector without targets.** A radar that holds no track has no weight as a witness, because none of its tracks is bound. Giving it the full weight cut the merged pairs of `clutter_of_two_radars_stays_apart_in_a_sector_without_targets` only from 20 to 18, against a limit of 4, and would let a blind radar dispute true pairs. It is not used.
