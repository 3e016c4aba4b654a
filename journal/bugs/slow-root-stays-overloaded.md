# A slow root kept itself overloaded

**Found by** the test of a cold start with a root merge that is 400 times slower than modelled.

**Symptom.** No picture for 28 to 49 cycles, and skipped cycles for long after. `simulate reference --compute-factor 20` gave no timely picture in 36 cycles.

**Causes.**

1. A job that ended between 500 and 900 ms into a cycle found no close due, and started another of several seconds. Three in a row delayed the first labels by 12 s.
2. The queue kept all new sources of a replaced report. Radars repeat those until they have labels, so each job took in four copies, which delayed the labels further.
3. The limit on tests bounded only the sources that the root requested. Radars send others too, so the work after a picture took up to 4 s.
4. One short job lifted that limit altogether.

**Fix.** An overdue cycle closes when the job that has spanned its start ends. A replaced row is dropped if the head's next report repeats all its sources. The fix of
causes 3 and 4 tested only requested sources after slow work, and then doubled the limit. It is [undone](#the-limit-on-tests-is-undone).

12 seeds of 900 ships at factor 400. Each row adds to the one above:

| change | formed in cycle, mean | last picture that is missing or over 1.5 s late |
|---|---|---|
| none | 39.0 | 37 to 56 |
| the close | 34.2 | |
| **repeated sources** | 17.7 | 25 to 37 |
| undone: the limit on tests | 15.2 | 16 to 25 |
| not kept: the first association sets that limit, before any test | 13.8 | 15 to 17 |

The last serves pictures before every source has been tested once. At factor 200 two neighbours then exchanged their IDs in 4 of 36 seeds, and in 1 of 120 others. The
kept version did so in none of those 120, nor in the four. Without the doubling, the last row had late pictures until cycle 23 to 56. A limit that ended once it exceeded
the tentative sources had them beyond cycle 35 in 11 of 24 seeds.

`reference` at factor 20, one seed, formed in cycle 18 with the limit on tests, with no wrong answer but 2 unlisted sources in that cycle.

**Tests.** `a_root_that_needs_seconds_for_its_first_pictures_recovers_without_old_tracks` now requires timely pictures from cycle 35, and a mean formation by 20 in place
of 43. `a_replaced_report_loses_only_the_rows_whose_sources_are_all_repeated`.

**Cost.** The event loop of an overloaded root hashes the new sources of each queued report once.

## The limit on tests is undone

The independent test of the fix gave a real root a tenth of a core while its targets rose from 2,000 to 20,000. The postponed tests left duplicates for up to 50 s.

| build | runs with a double | most doubles in a run, in the repeated runs |
|---|---|---|
| 1c721082, before this fix and those of [late rows](../late-rows.md) | 0 of 23 | 0 |
| with the limit on tests | 13 of 26 | 345 |
| **without it** | 3 of 14 | 2 |
| without any part of this fix | 3 of 16 | 2 |

On real processes the fix gave no more pictures: about 20 in a run with each build.

**Open.** The remaining doubles come from another change since 1c721082, and were not traced. A slow root also ends one or two live targets as `lost` in 1 run of 5, as it did before. Causes 3 and 4 remain.
