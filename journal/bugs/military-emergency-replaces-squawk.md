# A military emergency replaces the squawk

**Found by** the independent test of the last six fixes after c7adeaa, find 4. It is the cost of [an earlier fix](cat048-ignores-military-emergency.md).

**Symptom.** Tracks that squawked 1234, had no Mode 3/A code, or stated 2345 by ADS-B all had `squawk: 7700`.

**Cause.** A radar's statement has no field for an emergency, so the decoder writes that code.

**Fix.** Open, and not tried. It needs a field in the statements, the picture encoding and each output. The earlier fix stays, since a missed alarm is worse.

**Test.** `a_military_emergency_keeps_the_transmitted_squawk`, an expected failure.
