# A stored position jump outlasted a declaration

**Found by** the independent test of the last six fixes after c7adeaa, find 5. It was a regression of [an earlier fix](partition-loses-known-errors.md).

**Symptom.** A displaced radar restarted with `[alignment]` under 35% packet loss, and kept an `accuracy_m` of 170 km.

**Cause.** A radar repeats its stored errors until it has a reply. A declaration clears the state only once, so the second request restored the jump.

**Fix.** The root merge adopts no jump that was stored under another declaration.

**Test.** `a_repeated_request_revives_no_displacement_that_a_declaration_has_cleared`.
