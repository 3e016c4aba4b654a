# A member with an old `replicas` did not rejoin

**Found by** the independent test of the rules against forks.

**Symptom.** After two replacements, a replica restarted before its `replicas` was updated. It did not follow the leader, so one further failure stopped saving, and it blocked a restart of all. Both showed on real processes.

**Cause.** The [rule against abandoned leaders](bug-empty-member-revives-abandoned-tier.md) assumed that a configuration which differs from the log is the newer of the two. That holds for a rolled-back disk, and not for a forgotten file.

**Fix.** The replica knows the order. If it has voted under this `replicas`, or its log has had exactly these members, then members that the list does not name came later. It stores that in the empty file `outdated-replicas-IDS`. An image from before a change of the configuration has no such file, or one with other IDs, so it still waits. So does a replica whose members are a subset of the list, because the others may have been added again. A waiting replica now also names its configuration when the leader is gone.

**Rejected.** Following a leader whose members equal those of the own log: an image from before `root recover` and the abandoned leader agree too. Searching the leader's archive for the former members: retention deletes them.

**Tests.** `old_configurations.rs`. The test that expected the wait now uses an empty disk.

**Cost.** One file, written once. A replica that has lost its disk, too, [cannot tell](history-identity.md) and waits with the line to write.
