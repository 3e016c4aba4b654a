# A few lost lists moved an ID and its mark to another vessel

**Found by** the independent core test. The sensor ended a track and reused its number 1.5 km away, while three lists were lost.

**Cause.** The test for a reused number applied only after a gap of over 5 s.

**Fix.** It applies after any lost list. In a short gap, an aircraft that passes over its radar is exempt.

**Test.** `one_lost_list_hides_no_reuse_of_a_number`.

**Cost.** None.
