# Two overlapping resizes begin two epochs

**Found by** the independent test of the fixes of the root commands, find 7.

**Symptom.** `root resize` on two stations in the same second exited 0 on both, in 5 of 6 runs. Both epochs saved, with `epoch_conflict`.

**Cause.** The retirement does not name the station that may continue the epoch. A command notices a successor only once it hears that.

**Fix.** Open. A fix needs the ID of the successor in the retirement entry, which replicas of c7adeaa must be able to apply. It was not tried.

**Test.** `only_one_of_two_overlapping_resizes_begins_an_epoch`, an expected failure.
