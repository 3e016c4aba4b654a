# A running radar could be retired just after an outage of the roots

**Found by** the independent check of recorded requests.

**Cause.** The age of the radar included the cycles in which the roots could hear nobody.

**Fix.** The gap before the picture does not count.

**Test.** `an_outage_of_the_roots_does_not_permit_retiring_a_radar`.
