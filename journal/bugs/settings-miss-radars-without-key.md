# `units set` missed the radars without a unit key

**Found by** the independent test of the operator's tools at c7adeaa, find 17.

**Symptom.** While keys were installed node by node, the command exited 0 without effect on the others.

**Cause.** A node takes and relays only states of its own authority.

**Fix.** The leader refuses the command and names those nodes. Delivering it would need two authorities on every keyed node, for the hours
of one migration.

**Test.** `an_invalid_edit_is_refused_with_its_cause`.
