# Two senders doubled the ships of an east-west lane

**Found by** the independent client test.

**Symptom.** 600 ships had 682 to 776 tracks.

**Cause.** The search examined the 64 nearest tracks by latitude alone, and distant ships used those up.

**Fix.** The index has rows of latitude that are sorted by longitude, and positions are predicted to one time.

**Test.** `the_shared_ships_of_a_lane_are_listed_once_in_any_direction`.

**Cost and limits.** Up to 288 comparisons for a track, instead of 128.
