# A reboot of all radars left old tracks and doubles in a harbour

**Found by** the independent test of the association fixes: `track_too_old` on `harbour-restarts` had risen from 1 to 38. One seed had 3,239 tracks for 470 targets.

**Causes and fixes.**

1. The first source that reached an ended track took its ID, and the others followed that source. Ended tracks are now assigned again, to the finished groups without an ID. An earlier attempt also allowed groups with an ID, and so merged ended clutter into boats.
2. A new leader surveyed its tracks before it had associated the new sources, and so learned that nearly all sources are clutter. No pair could then form. Such a source is no sample now.
3. A track that a reboot had ended always waited 8 cycles. It now waits 5 if its radar has reported all its tracks, the first of them 2 cycles ago.
4. The single sources of one target counted as neighbours in the density of targets. One of each radar is now left out.

| `harbour-restarts`, 24 seeds | `double` | `track_too_old` | `missing_target` | `id_changed` | `id_moved` | `untrue_end_reason` | ambiguous |
|---|---|---|---|---|---|---|---|
| from 7700, before | 109 | 46 | 16 | 0 | 1 | 2 | 238 |
| 1, and a trial cost of overlaps | 529 | 38 | 22 | 3 | 0 | 2 | 201 |
| also first forms of 2 and 3 | 169 | 2 | 18 | 2 | 1 | 1 | 183 |
| also 4 | 38 | 2 | 20 | 2 | 1 | 1 | 192 |
| from 8000, not traced, before | 233 | 135 | 35 | 3 | 2 | 4 | 304 |
| from 8000, with a first form of 2 | 96 | 8 | 24 | 3 | 0 | 1 | 182 |
| from 8000, as committed | 80 | 10 | 32 | 2 | 0 | 2 | 211 |

A failover during the reboot decides the count of doubles: one seed has 419 of the 529. Among 1,000 boats that are 100 m apart, 1 lowers the moved IDs from 62 to 7.

**What failed.** The first form of 2 also left out sources that arrive after their picture. At a cold start that kept sources tentative for longer, and raised the root's input on `clumped` from 1.149 to 1.164, over its limit. The first form of 3 ended tracks in the cycle of the first report, while their restarts still waited for evidence.

**Still open.** If a few radars return a cycle before the others, their single sources still decide the IDs. So do sources that a cut between regions separates from their group. The expected failure is `a_reboot_of_all_radars_moves_no_id_in_a_harbour`.

**Tests.** `radars_that_reboot_together_resume_each_boat_under_its_id`, `sources_that_have_yet_to_be_associated_are_no_samples_of_clutter`, `a_track_that_its_rebooted_radar_does_not_resume_ends_after_five_cycles` and `only_the_second_source_of_a_radar_counts_as_another_target`.

**Cost.** `double` in `harsh_sensors`, seeds 3000 to 3023, rose from 63 to 71, in two seeds. Its ambiguous cases fell from 499 to 491.
