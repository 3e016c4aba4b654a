# `status` did not show a root that had missed a key change

**Found by** the independent operator test.

**Symptom.** After step 2, `status` printed "No alarms" and only the new key. Step 3 then cut that root off.

**Cause.** Only the keys of radars were listed or compared.

**Fix.** Answering nodes with different keys raise an alarm that names each key.

**Test.** `nodes_that_seal_with_different_keys_raise_an_alarm`.
