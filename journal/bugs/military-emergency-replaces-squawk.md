# A military emergency replaces the squawk

**Found by** the independent test of the last six fixes after c7adeaa, find 4. It is the cost of [an earlier fix](cat048-ignores-military-emergency.md).

**Symptom.** Tracks that squawked 1234, had no Mode 3/A code, or stated 2345 by ADS-B all had `squawk: 7700`.

**Cause.** A radar's statement has no field for an emergency, so the decoder writes that code.

**Fix.** `Description::has_military_emergency` states it. The encodings hold it as ship type 0, which no input yields, so c7adeaa relays it with equal digests and checksums. A spare bit of the squawk was rejected: c7adeaa would show five digits, and an ADS-B squawk would replace it.

**Test.** `a_military_emergency_keeps_the_transmitted_squawk`, `a_military_emergency_is_a_distress_beside_any_squawk_and_outlasts_a_failover`.

**Cost.** It hides the ship type of an aircraft with AIS, and ends 10 s late, like any withdrawn statement.
