# Slow scans worsen the velocity of turning aircraft

**Found by** the independent test of the association.

**Symptom.** One radar scans in 1 s and two in 2.5 s, and aircraft turn at up to 12°/s. On some layouts the fused
velocity has an error of 2.96 m/s, against the best radar's 1.57. aedcfb8 has 2.85.

**Open.** The cause is not traced, and no fix was tried.

**Test.** `turn_beside_slow_scans::velocity_error`, an expected failure.
