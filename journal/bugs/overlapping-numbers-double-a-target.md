# A target that a radar lists under two numbers was duplicated for 11 pictures

**Found by** the independent test of the association fixes. Two radars hold a boat. One renumbers it, and lists both numbers for 2 cycles.

**Cause.** `OVERLAP_COST` of 25 nats applied in both directions until the vacancy expired. It is there because clutter that begins beside a boat must not fill the break of the boat's source.

**Fix.** That cost applies only in the first 4 cycles of the new source, in which most clutter ends and most broken tracks restart. The cost is then 7 nats, and 2.5 for each cycle of the overlap after the first. The double lasts 3 pictures at most, with 2 and with 4 radars.

| `harsh_sensors`, seeds 3000 to 3023 | `missing_target` | `double` | `track_too_old` | ambiguous |
|---|---|---|---|---|
| 25 nats throughout | 70 | 71 | 14 | 498 |
| the fix, with 5 nats for 7 | 71 | 71 | 14 | 491 |

**What failed.**

- A lower cost from the first cycle. The renumbering needs under 12 nats, and clutter 60 m from the boat needs over 16.
- A limit on the reverse cost alone left 6 pictures with 2 radars, and 11 with 4.

**Still open.** An overlap of 4 cycles gives a double in at least 4 pictures, also with 0 nats for 7. Two live sources of one radar are never in one track.

**Tests.** `a_short_overlap_of_two_track_numbers_leaves_no_double`. `a_long_overlap_of_two_track_numbers_leaves_no_double` is an expected failure.

**Cost.** Clutter that outlasts 4 cycles beside a broken track can fill its break.
