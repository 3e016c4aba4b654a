# Of two radars that disagreed, the healthy one could be moved

**Found by** the simulator: with two radars and a shift from the start, 0 of 20 runs held.

**Cause.** The smaller correction won, also when both were the same shift.

**Fix.** A radar is moved only if the transform undoes its correction, is a rotation about it, follows a jump of its own position,
or a third radar agrees with the other. Otherwise the alarm names both.

**Test.** `of_two_radars_neither_is_moved_unless_the_data_tells_which_is_wrong`.

**Cost.** The shared targets of such a pair have duplicate tracks until one radar is repaired or a third overlaps.

**Still open.** Under 4 shared targets give no correction, since any two matches fit some transform. The expected failure is
`a_misaligned_radar_with_two_shared_targets_gives_no_duplicates`.
