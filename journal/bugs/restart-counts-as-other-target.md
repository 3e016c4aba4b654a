# The restart of a source was ruled out, and its target got a new ID

**Found by** the sweep of `radar_outages` and `long_partition`: a new track lay on an ended one, which was then lost.

**Causes.** Both were vetoes with a wrong premise.

1. With slow scans, the first list of a boot holds sources that are already coasting. Their data is dated before the reboot, so the root seemed to have had both tracks at once, and to have kept them apart. A track now counts as known only from the cycle in which the root created it.
2. If both tracks had a common radar, the oldest source of the new one had to begin after the last data of the old one. But that data, or that oldest source, can be another radar's. The start and the end are now compared for each common radar.

| `radar_outages`, seeds 1000 to 1119: cases (seeds) | `double` | `id_changed` | `id_moved` | `missing_target` | `wrong_observation_age` | ambiguous |
|---|---|---|---|---|---|---|
| before | 14 (5) | 12 (10) | 1 | 3 | 2 | 17 |
| 2, with the fixes of [overlaps](break-merges-neighbour.md) and [resumptions](other-aircraft-resumes-track.md) | 5 (3) | 10 (9) | 0 | 0 | 3 | 9 |
| also 1, and the longer wait after a reboot | 4 (1) | 3 (2) | 0 | 0 | 21 | 3 |
| also the data of the listed source | 5 (2) | 4 (3) | 1 | 0 | 3 | 3 |

The third row was a regression: the track kept the newer data of its ended sources, but listed only the coasting one. It now takes that one's data.

**Tests.** `a_source_that_is_coasting_in_the_first_list_of_a_boot_resumes_its_track`, and `a_restart_is_judged_by_the_start_and_the_end_at_the_common_radar`.

**Cost.** Until the next scan, such a track shows an older observation than it had.
