# A station that left in a resize took its open segment with it

**Found by** the independent test of the operator's tools, find 5.

**Symptom.** The only member stated `history_complete`, the others were shut down 15 s later, and 16 of 16 served partial pictures were lost.

**Cause.** A comparison covered only sealed segments. A root of a retired epoch never stops recording, so it seals only every 60 s.

**Fix.** The first query of a comparison that decides on completeness makes the other root seal its open segment. Sealing at every query would cut each partition with two roots into segments of 10 s.

**Test.** `a_member_is_complete_once_it_has_the_open_segment_of_a_root_that_has_left`.

**Cost.** One field, which c7adeaa skips, so a root of that release seals nothing early. One further segment for each such comparison.
