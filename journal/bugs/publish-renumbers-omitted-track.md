# `publish` renumbered a track that a partial picture omitted

**Found by** the independent client test.

**Symptom.** After its replica was cut off for 5 s, an AIS-only ship had its old ID and a new CAT062 number.

**Cause.** [Reservations](publish-renumbers-on-healing.md) assumed that a target returns in the next scope, within 10 s.
The second change of scope freed them all.

**Fix.** The numbers of the last global picture stay reserved by track ID until the next global picture, unless the numbers
run out. A reservation by source or transponder lasts its 10 s through further changes of scope.

**Rejected.** The latter alone fails for a longer partition and for a stale track. It also swaps the numbers of two
global tracks that have exchanged their sources meanwhile.

**Tests.** `a_global_track_that_partial_pictures_omit_returns_under_its_number`,
`a_reservation_survives_a_second_change_of_scope`, `reserved_numbers_are_released_when_no_number_is_free`.
