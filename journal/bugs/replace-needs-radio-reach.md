# `root replace` failed over a backbone without a radio path

**Found by** the independent operator test.

**Symptom.** It timed out for a single replica, and for a running leader whose address the new station lacked.

**Cause.** Only members were greeted on the backbone, and the two lists had no node in common. A new station needs only the addresses of its own `replicas`, which omit the old leader.

**Fix.** A root greets on the backbone any node that its replica sends to. A leader that is to be removed, and cannot reach the new station for 2 s, hands over to a member that stays.

**Test.** `a_single_replica_is_replaced_over_the_backbone_and_ignores_an_abandoned_command`, `a_leader_that_cannot_reach_its_replacement_hands_over`.

**Cost.** A wrong `--new` ID can cause one handover.
