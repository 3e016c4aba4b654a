# A crash during `root replace` deadlocked the tier

**Found by** the independent operator test.

**Symptom.** After a power cut, two replicas waited for the third as the best log, and that one for `root replace`. `recover` was refused on all.

**Cause.** A recovery took its members from the incoming half of a joint membership, even an uncommitted one. That half need not hold every committed entry.

**Fix.** A recovery from a joint membership uses the outgoing half, which undoes the change. If the halves share no node it uses both, because each could otherwise recover alone; the repeated command then removes the old one. The leader ends a joint membership only when a majority of the incoming half has synced every committed entry.

**What failed.** That rule alone left the moment in which only the removed leader has the final entry. It now hands its entries to a member, as a replica with a read-only disk does.

**Test.** `a_crash_at_any_moment_of_a_replacement_needs_no_forced_recovery`, and `replace` in the seeded fault tests.

**Cost.** If every replica restarts while the membership is joint and the old station is dead, the tier needs `recover`, as it would have just before the command.
