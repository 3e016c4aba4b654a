# A turning formation turned a healthy radar by 39°

**Found by** the independent fusion test, with a radio outage of 5 s or a scan of 10 s.

**Cause.** Any rigid transform of most of a radar's jumps was a fault, and a formation's turn is one.

**Fix.** Two jumps must exceed what 9 g, or a reversal of the course, can do since the older observation. Tracks that were observed
after the jump and have stayed in position refute it. That veto alone fails for a radar that holds only the formation.

**Tests.** `a_formation_that_turns_during_an_outage_gives_no_correction`, `tracks_that_stay_in_position_refute_the_jump_of_the_others`.

**Cost.** A small sudden fault of a slow radar that holds only aircraft is corrected only from shared targets.
