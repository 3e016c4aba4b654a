# SIGHUP kept a replaced fleet key in force

**Found by** the independent test of the operator's tools at c7adeaa, find 5.

**Symptom.** Nodes logged "reloaded the keys", and gave the next group key to the holder of the old files.

**Cause.** Only `key_file` was read again.

**Fix.** The unit or fleet key is read too, and the node restarts if it differs. A start already handles a stored state of another key,
which a swap in place would have to repeat.

**Test.** `a_node_uses_a_replaced_fleet_key_after_sighup`.
