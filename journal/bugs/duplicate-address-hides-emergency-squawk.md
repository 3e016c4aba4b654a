# A duplicate address hid a squawk 7700

**Found by** the independent test of edge cases at c7adeaa, a lead.

**Symptom.** Two aircraft with one address kept their first squawk, also against 7700.

**Cause.** A node freezes the description of such an address, so that it does not alternate.

**Fix.** An emergency squawk replaces the frozen one, and holds for 60 s after its last message.

**Test.** `a_duplicate_address_does_not_hide_an_emergency_squawk`.

**Cost and limits.** Both tracks raise an alarm, since a squawk has no position.
