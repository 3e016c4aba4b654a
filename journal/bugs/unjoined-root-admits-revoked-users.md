# A root of a superseded epoch admitted revoked users

**Found by** the independent test of the fixes of access, find 2.

**Symptom.** A root that returned after `root recover`, and had not joined, gave the live picture to users whom the saving roots had revoked.

**Cause.** It has a partial scope and no leader, which the [lease](../user-lease.md) took for a partition, although it heard the majority.

**Fix.** A root that hears a saving replica of another epoch is not cut off, and answers 503.

**Test.** `a_root_without_a_leader_admits_no_user_while_it_hears_another_epoch_save`.
