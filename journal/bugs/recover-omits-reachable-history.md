# `root recover` left out history that a reachable replica held

**Found by** reading the code for the same mistake as in `resize-branches-before-refill.md`.

**Symptom.** The best log had a gap, and `--replicas` omitted the replica that could fill it. The new epoch never had those cycles.

**Cause.** The branch waited for a refill only after the copy of a log.

**Fix.** It first fetches from each reachable replica that it leaves out.

**Wrong guess.** That the existing wait of `prepare_branch` would do. Its list of peers is empty until the next step of the refill, so it counted the gap as unrecoverable.

**Test.** `a_recovery_fetches_the_history_of_a_reachable_replica_that_it_leaves_out`.

**Cost.** The recovery waits for that, and for the check of the checksums, unless the operator stops that replica.
