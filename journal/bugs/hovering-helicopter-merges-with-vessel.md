# A hovering helicopter merged with the vessel below it

**Found by** the independent test of clients and connectors. The helicopter's mark stayed on the vessel.

**Cause.** A marine radar's track can be a low aircraft. Only the present fit counted, although the two had been kilometres apart.

**Fix.** An aircraft does not join a surface track of up to 40 m/s that existed at its previous fix, and was over 100 m and 4 sigma away then.
The gate of the candidates was tried first for that, but with the errors of a TTM radar the two still merged.
A negative history score was rejected, since it decays during a hover.

**Test.** `a_helicopter_that_hovers_over_a_vessel_keeps_its_track`.

**Open.** No picture saves the earlier fixes, so after a failover in the hover the two merge
(`a_new_leader_keeps_a_hovering_helicopter_apart`). A beacon and its rescuer have the same limit.

A helicopter that is within that distance at its first test is never excluded (`a_helicopter_that_is_first_heard_near_a_vessel_keeps_its_track`).
With one radar at 6 km, 98 of 100 merged from 450 m, and none from 600 m. A smaller distance would double helicopters whose track has an ordinary bias.

**Regression, open,** found by the independent test of fusion. [A track that started 500 m off was duplicated for good](radar-error-excludes-a-track-for-good.md).
An expiry of the exclusion was rejected, since it would merge every longer hover.
