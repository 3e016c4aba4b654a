# `root resize` to the survivors stopped a saving tier

**Found by** the independent test of the operator's tools at c7adeaa, find 2.

**Symptom.** With two of five stations dead, the `root join` that it asked for ended the majority before the retirement.

**Cause.** It counted the joins that the new epoch needs, and not the voters that the old one can spare.

**Fix.** If the joins need a voter that cannot be spared, it retires first. If too few new members run, it refuses. `root join` itself refuses to take the last needed voter to an epoch that it does not hear to have begun.

**Test.** `a_resize_to_the_survivors_retires_the_epoch_before_a_voter_leaves`.

**Cost.** In that case nothing is saved until the operator has run `root join`.
