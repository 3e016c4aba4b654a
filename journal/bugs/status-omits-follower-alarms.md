# `status` omitted the alarms of the other replicas

**Found by** the independent test of the membership fixes.

**Symptom.** "No alarms" on the leader while the disk of a follower was filling and its clock was 30 s off.

**Cause.** The command used `api.replica_urls` only to find the leader. Only the status of a replica itself has its clock and the forecast of its disk.

**Fix.** If a member is missing from the answers, the command fetches and judges all of `api.replica_urls`.

**Test.** `status_on_one_root_checks_every_root_of_replica_urls`.

**Cost.** One request for each root, and up to 3 s for one that does not answer. A listed URL that cannot be reached is an alarm.
