# A member with an old `replicas` did not rejoin

**Found by** the independent test of the rules against forks. It is open.

**Symptom.** After two replacements, a replica restarted before its `replicas` was updated. It did not follow the leader, so one further failure stopped saving, and it blocked a restart of all. Both showed on real processes.

**Cause.** The [rule against abandoned leaders](empty-member-revives-abandoned-tier.md) assumed that a configuration which differs from the log is the newer of the two. That holds for a rolled-back disk, and not for a forgotten file.

**The fix that was undone.** The replica stored the `replicas` with which it had voted, and took members that this list does not name for later ones. The independent test of that fix lost saved cycles with it. The members were replaced, `root recover` returned to the former stations, and the replica started on an old copy beside the abandoned members. An equal list is not an unchanged one. The replica's disk, its file and all that it hears are the same in both runs, so only waiting is safe.

**What stays.** A waiting replica also names its configuration when the leader is gone.

**Tests.** `old_configurations.rs` has three expected failures, and the case that the fix broke.
