# A primary-only aircraft was sent as an AIS vessel

**Found by** the independent test of connectors at c7adeaa, a lead.

**Symptom.** At 200 m/s it was `unknown` for 13 to 16 s, and a vessel on the plotter meanwhile.

**Cause.** Only the domain `air` was left out.

**Fix.** So is a track of unknown domain above 50 m/s.

**Test.** `ais_omits_a_track_of_unknown_domain_that_is_too_fast_for_a_vessel`.
