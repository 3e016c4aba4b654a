# The replicas that `root recover` abandoned displaced the recovered tier

**Found by** the independent test of the root tier's fixes.

**Symptom.** Two suspended replicas resumed after the recovered replica was restored from its own backup, or while the recovered tier restarted. It quarantined its archive, and the cycles since the recovery answered 404.

**Cause.** The fix of [stale forks](stale-fork-stops-majority.md) took a recovery for discarded if its process had ever started on a backup, or if the other side had one later cycle.

**Fix.** A restore stops counting after 5 further committed entries. A stopped recovered member also overrides if its configuration names its members, which is the last step of the procedure, or if its log is the longer one.

**Tests.** `a_restored_recovered_tier_precedes_the_abandoned_majority`, `a_restarted_recovered_tier_precedes_the_abandoned_majority`.

**Cost.** A member that still has the archive and the configuration of a discarded recovery stops the tier until its archive is moved away. One flag of the status has a third value, at the same size.

**Second fix.** The rule of the longer log let a long backup of a discarded recovery stop a healthy majority, and a shorter recovered log still yielded after a restore or with its old configuration. The third independent test of the root tier found both. Length is no evidence. The replicas now compare the recovered log's last cycle with the last one at which its station was seen on the other side, and ask the operator where they cannot know ([all cases](../history-identity.md)). The tests are in `forced_recoveries.rs`.

**Its cost.** A recovered member that restarts with its old configuration stops the other side until an operator chooses. A status is up to 25 bytes longer during the first 5 entries after a start on a recovered log. If an old backup was recovered on clocks behind the other side's cycles, and that side returns during a restart of the station, the recovery is taken for discarded.

**Rejected.** Only comparing the lengths: the abandoned side wins after a long enough outage.
