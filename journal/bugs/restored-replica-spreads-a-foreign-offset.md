# One restored replica spreads a foreign cycle offset

**Found by** the independent restore test.

**Symptom.** One replica is restored out of contact, beside a radar of another network with the same key. The offset of the healthy tier then rises to 3,602 s, in 2 of 2 runs. IDs and `time` stay right.

**Cause.** Since daa2808, a restored replica takes the stored offset of its radars, even if the other replicas still have the history.

**Open.** No fix was tried.

**Test.** `a_restored_replica_spreads_no_foreign_cycle_offset`, an expected failure.
