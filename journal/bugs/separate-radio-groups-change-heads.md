# Radio groups that only the backbone joins keep changing their heads

**Open** (`separate_radio_groups::`). **Found by** the recorded core test, on real processes and without a fault. With 26 radars in five
groups, the load ratio was over 1.5 in about 80% of the cycles, and the heads changed in a quarter of them.

**Cause.** `prefers_detours` compares a zone with the heads that the other load *needs*, not with those that exist. Groups without a
common border need more. So four zones of 160 tracks, beside a mean of 173, all end as too light. Their detours overload the last zone,
it recruits heads, and the groups found their zones again. No node decides for all zones, and the totals follow some cycles later.

That comparison is a fix of [another bug](load-moves-before-its-table.md), and this is its regression: the test's scenario fails on
16 of 20 seeds, and on 3 with aedcfb8. Other layouts gained from it.

**Attempts.** Cycles with a violation, in 50 simulated cycles on 3 seeds. Five layouts resemble the find, and 24 are random: three or
five groups of 1 to 18 radars.

| variant | like the find | random |
|---|---|---|
| aedcfb8 | 8 | 302 |
| unchanged | 64 | 19 |
| A: only a founder uses the needed count | 0 | 188 |
| B: it applies only for 6 cycles after a zone was seen to end | 0 | 179 |
| C: the target load is at most 1.2 times the measured mean | 48 | 14 |
| A and C | 0 | 62 |
| D: a zone with 0.67 of the other heads' real mean load does not end | 0 | 13 |
| D and C | 0 | 13 |

D passed the finder's script (one run, largest ratio 1.31), the fixed batch and the regression scenarios. It was not kept, because it
moves the failure to other layouts:

- On 24 new random layouts, the cycles rose from 111 to 137. Groups of 2, 2, 18, 1 and 3 radars with 40, 40, 10, 60 and 60 targets
  went from 27 to 89 on 12 seeds, and one of them from none to 39 of 40 cycles.
- On about 135 more, with one seed each, the cycles fell from 158 to 110, but the failing layouts rose from 20 to 24.
- Shares of 0.75 and 0.8 still broke passing layouts. 0.85 broke none of the 24 that were rerun. None of the three cured the find.

A threshold that each zone applies alone seems insufficient. Not tried: the root merge, which knows every head's load, chooses the
zones that end, and `choose_substitute` weighs the loads.
