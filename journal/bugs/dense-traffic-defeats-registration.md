# In dense traffic a misaligned radar got no correction, or a false one

**Found by** the independent test of the connectors: with 1,000 ships, 3 km stayed uncorrected, and 10° became up to 179°.

**Cause.** The first pair of tracks used up the search, which then returned its best chance transform.

**Fix.** The search tries rotations about the radar, then shifts, then pairs of neighbours. Each hypothesis grows outwards through a
spatial index, and ends after a few misses. It needs [evidence against chance](regular-pattern-moves-radar.md).

| what failed next, at up to 3.75 ships per km² | change |
|---|---|
| Chance gave the radar so many shared tracks that no search began | A search begins at one disputed track for 4 shared ones. Only shared tracks that the transform leaves without a match count against it. |
| After the right correction, the heads turned the radar back by 6°, from its chance bindings. Discarding the bias statistics at the root did not help | For 5 cycles its reports have `is_realigned`, and calibrate nothing. |
| One more bit in each report changed every simulated run. The root input of `clumped` went from 1.1485 to 1.1519, with a limit of 1.15 | The flag is the unused sign of the tracker lag, so reports of aligned radars keep their bytes. |

**Test.** `a_misaligned_radar_is_corrected_from_4_targets_and_in_dense_traffic`.

**Cost.** Up to 4 radars are searched after a picture, each in about 180,000 look-ups at most. A radar with much clutter is
searched once in 32 cycles. The flag is part of frame version 5.
