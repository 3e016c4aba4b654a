# Added members ignored the dispute of the common member

**Found by** the matrix of recoveries.

**Symptoms.**

- A discarded recovery resumed with its added members before it heard the others, and abandoned them.
- While the common member was disputed, added members served the cycles of their side, and claimed to wait for an election.
- One left-out replica took itself for abandoned by a disputed station. If it had the best log, `root recover` was refused on its whole side.

**Cause.** Replicas compare histories in pairs, and only pairs with the common member have evidence of its return. A member of a grown recovery also stopped asking for that evidence after 5 entries.

**Fix.** A status reports a dispute with a replica that is no member. Members of a stopped side share it. A voter does so only if it started after the recovery, and either is within 5 entries of its start or the return falls into a downtime of its history. A stopped side with a disputed member abandons nobody. Every member asks replicas outside its tier for the evidence as long as it runs.

**Tests.** `resumed_with_its_added_members`, `added_members_report_the_dispute` and `of_which_one_has_restarted`.

**Cost.** Future cycles of the other side can now stop a grown recovery that has resumed, as they stop an only member. The evidence in a status has up to two more bytes.

**Later fix.** With a restored station, one left-out replica could still [miss the dispute](replica-misses-a-dispute-of-two-recoveries.md).
