# The replicas that `root recover` abandoned displaced the recovered tier

**Found by** the independent test of the root tier's fixes.

**Symptom.** Two suspended replicas resumed after the recovered replica was restored from its own backup, or while the recovered tier restarted. It set its archive aside, and the cycles since the recovery answered 404.

**Cause.** The fix of [stale forks](bug-stale-fork-stops-majority.md) took a recovery for discarded if its process had ever started on a backup, or if the other side had one later cycle.

**Fix.** A restore stops counting after 5 further committed entries. A stopped recovered member also overrides if its configuration names its members, which is the last step of the procedure, or if its log is the longer one.

**Tests.** `a_restored_recovered_tier_precedes_the_abandoned_majority`, `a_restarted_recovered_tier_precedes_the_abandoned_majority`.

**Cost.** A member that still has the archive and the configuration of a discarded recovery stops the tier until its archive is moved away. One flag of the status has a third value, at the same size.

**Open.** A recovered replica with the shorter log still yields if it restarts with its old configuration, or has just been restored. Its status then equals that of an admitted spare which tested a backup, or of a backup of a discarded recovery.

**Rejected.** Only comparing the lengths: the abandoned side wins after a long enough outage.
