# A replica with an old disk led a second tier

**Found by** the independent storage and operator tests.

**Symptom.** A replica is restored or rolled back to a time when it was the only member. It leads beside the other two, and each cycle has two global pictures.

**Cause.** A recovery looked only at the members of the own log. With one member it completed on the first tick.

**Fix.** After a start, a replica leads alone only if its configuration names no other. Any reachable replica with a leader or a better log prevents a recovery. If the configuration was rolled back too, the replica stops when it hears the later members, and [its archive is quarantined](../history-identity.md). If those have all restarted, the case looks like a restore after a total loss, and an operator decides.

A first design let it lead once it had heard all configured replicas. The archive of an acceptance test would then have led beside two new, empty stations.

**Tests.** `crates/archive/tests/root_tier/old_memberships.rs`, and the seeded `random_operations.rs`.

**Cost.** After `root recover` to one member, a restart needs `replicas = [ID]`. A replica whose `replicas` lack a majority of the members holds up a restart of all until they are corrected. With an old disk and an old configuration, nothing can tell a replica of the others before it hears them.
