# `find` stated an earlier squawk, and listed a track several times

**Found by** the independent test of exports and searches.

**Symptom.** A search of cycles with squawk 7700 stated 1234. Across a corrected clock error, each track had two rows.

**Cause.** The description came from the keyframe of the last segment. A range of times can be several ranges of cycles, each with its own search.

**Fix.** The description is that of the last cycle of the visit, and `find` joins the visits of its searches.

**Test.** `a_search_states_no_squawk_from_before_its_cycles`, `find_lists_a_track_once_across_a_corrected_clock_error`.

**Cost.** Each segment in which a described visit ends is decoded up to that end, in place of its keyframe.
