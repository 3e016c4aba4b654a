# A restore with an old pin continued a retired epoch

**Found by** the independent test of the operator's tools, find 3.

**Symptom.** The pin came from a copy made before the last resize. `root restore` exited 0 without a warning, and the tier lacked the later cycles and marks of the backup.

**Cause.** `restore`, `recover` and `resize` trusted any pin whose epoch had a cycle.

**Fix.** None of them begins an epoch while the archive has a successor with later cycles that the pin has never named. A pin that has named it is an operator's decision against it, as after a discarded recovery.

**Rejected.** Moving the pin by itself: a backup of another station can hold a discarded recovery.

**Wrong guess.** A later cycle alone did not do: an interrupted recovery leaves an epoch with the uncommitted tail of its parent, and blocked its own repetition. The successor must have a picture of its own.

**Test.** `no_epoch_begins_from_a_pin_that_is_older_than_the_archive`.

**Cost.** Such a restore needs `root join` and `root recover`, as one without a pin does.
