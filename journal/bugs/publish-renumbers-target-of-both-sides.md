# `publish` renumbered a target that appeared on both sides of a cut

**Found by** the independent client test.

**Symptom.** 2 or 3 of 5 healings changed the CAT062 number of such a target.

**Cause.** [Reservations](publish-renumbers-on-healing.md) assumed that the new ID first appears with one of the old sources.
In 5 of 5 traced healings, the first global picture had the track with only the source of the majority's radar. The other
came a cycle later, when the track had its number.

**Fix.** A track of a partition whose sources and transponder are absent from the next scope's first picture is matched by its state:
position within 2.5 times the RMS error and at most 300 m, velocity, altitude and domain. The radars must differ, and the match
must be the only one of both tracks. On real processes, 0 of 10 healings then changed a number.

**Rejected.** Waiting for the source is exact, but withholds a fresh track from the display. Changing the number back renumbers twice.

**Tests.** `a_target_of_both_sides_keeps_its_number_before_the_root_binds_its_source`, and
`a_distinguishable_neighbour_takes_no_number_on_healing`, which passes without the fix too.

**Cost.** If two targets move together within that gate, and each side of the cut holds only one of them, the number passes to the other.

**Open.** Targets within one gate are ambiguous, and get new numbers (`a_close_pair_of_both_sides_keeps_its_numbers_on_healing`).
So does a target whose two tracks differ by more than the gate.
