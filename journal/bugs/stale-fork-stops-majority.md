# One stale fork made a healthy majority abandon its history

**Found by** the independent test of the storage fixes.

**Symptom.** A backup of a discarded `root recover` stopped a saving tier. A spare that had tested a backup stopped it at once, or at the next failover. An isolated voter outranked a restarted majority. Following `waiting_for` then lost the saved cycles.

**Cause.** The first fix of forks took each criterion as proof: that only one side had resumed, or that one still voted.

**Fix.** `root recover` overrides a leader only while its side leads, or is a member with the later cycle, and not in a process that started on a backup of it. Without a leader, a side wins if no criterion contradicts it. If they conflict, a restored log yields, a voter with the later cycle beats a side of which it is no member, and otherwise the majority of the members continues. A lagging replica is compared with the newest cycle of its history.

**Tests.** `crates/archive/tests/root_tier/stale_archives.rs`.

**Cost.** One more term in each status. If the replicas that `root recover` left out still run as a majority, and save while the recovered side has no leader, they win when the sides meet.

**Rejected.** Letting a restart end the precedence of `root recover`: a paused majority that resumed days later would have displaced everything since.
