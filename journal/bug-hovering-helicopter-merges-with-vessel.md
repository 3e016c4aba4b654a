# A hovering helicopter merged with the vessel below it

**Found by** the independent test of clients and connectors. The helicopter's mark stayed on the vessel.

**Cause.** A marine radar's track can be a low aircraft. Only the present fit counted, although the two had been kilometres apart.

**Fix.** An aircraft does not join a surface track of up to 40 m/s that existed at its previous fix, and was over 100 m and 4 sigma away then.
The gate of the candidates was tried first for that, but with the errors of a TTM radar the two still merged.
A negative history score was rejected, since it decays during a hover.

**Test.** `a_helicopter_that_hovers_over_a_vessel_keeps_its_track`.

**Open.** No picture saves the earlier fixes, so after a failover in the hover the two merge
(`a_new_leader_keeps_a_hovering_helicopter_apart`). A beacon and its rescuer have the same limit.

**Regression, open,** found by the independent test of fusion. A helicopter whose marine radar track starts 500 to 700 m off stands twice after that error has ended,
in 4 of 4 runs; 400 m passed (`a_helicopter_joins_its_radar_track_after_an_initial_error`). An expiry of the exclusion would merge every longer hover,
and leave the mark on the vessel. That needs no radar error, so the fix stays. No change was tried.
