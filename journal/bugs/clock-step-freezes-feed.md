# A backward step of a radar's clock froze its CAT062 and TTM tracks

**Found by** the independent connector test. A track ignored its updates and drifted 5.7 km, as fresh.

**Cause.** The track table ran on the wall clock, so every update looked older than the stored one. A step in either direction also timed out each track that had no update before the next list.

**Fix.** The table, the navigation history and the health of the feed run on the monotonic clock. Time stamps are converted at the input and in the list. Accepting older updates after a step would have left the timeouts wrong.

**Test.** `a_step_of_the_wall_clock_changes_no_track`.

**Cost.** None.
