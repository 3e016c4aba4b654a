# The limits of an input dropped a beacon without a position

**Found by** the independent test of edge cases at c7adeaa, find 11, and a lead.

**Symptom.** Old time stamps, a backlog or a flood dropped its messages without an alarm. They also dropped the positions of an aircraft that squawks 7700 in other lines.

**Cause.** The exemption looked only at the fix and the squawk of the same message.

**Fix.** It also looks at the statement of the message, and at the last squawk of the address.

**Test.** `a_beacon_without_a_position_is_exempt_from_the_limits`, `the_positions_after_an_emergency_squawk_are_exempt_from_the_limits`.
