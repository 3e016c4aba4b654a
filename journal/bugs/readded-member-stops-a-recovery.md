# The restart of a member that was added back stops a recovered tier

**Status.** Fixed. It was a cost of the [fix for added members](added-members-ignore-a-dispute.md).

**Found by** the independent test of the rules against forks, in 4 of 4 runs on real processes.

**Symptom.** The abandoned side saved its last cycle while the recovered station was down. Some of its replicas were added back, and another still runs. One restart of an added replica stops saving until `root recover` runs. No cycle is lost.

**Cause.** The abandoned replica reports the last cycle at which the restarted one held its history. That cycle precedes the addition, but counts as a return because it falls into a downtime. `Dispute::Downtime` then stops the voters too.

**What failed.**

| Attempt | Result |
|---|---|
| After 5 entries, only a sole member sends `start_cycle`, as before that fix | The tier still stops |
| `Dispute::Downtime` stops no voter after its first 5 entries | The tier continues |

Each also fails `resumed_with_its_added_members`, which keeps a discarded recovery from abandoning the others, and the matrix of recoveries.

**Fix.** The restarted member reads the membership at the end of the downtime from its archive. If it was no member then, an operator has added it since, so the cycle is no return. No report changes.

**Tests.** `abandoned_cycles_in_a_downtime`, and its control `a_restart_of_a_readded_member`.
