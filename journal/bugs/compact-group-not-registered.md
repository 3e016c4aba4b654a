# A heading error with five shared ships in a compact group was not corrected

**Found by** the independent test of the alignment fixes. The radar stayed 2.2 km off, with an alarm.

**Cause.** The right rotation scored 2.4 to 7.6 nats, of 9 needed. The prior of the heading is common to the tracks of the radar, but counted
as independent noise of each, and 10° counted as no likelier than 170°. The first guess, that the attribution failed, was wrong.

**Fix.** A rotation about the radar of up to 20°, without a rival, is also scored without that variance and with a prior over ±20°.
Removing the variance alone did not suffice.

**Test.** `a_heading_error_is_corrected_from_a_compact_group`.

**Cost.** A second test, which can at most double the rate of matches by chance.

**Still open.** If chance binds two of five sources, three tracks are too little evidence:
`a_heading_error_is_corrected_although_two_of_five_sources_are_bound_by_chance`.
