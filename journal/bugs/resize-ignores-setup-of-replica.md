# `root resize` trusted its own configuration for the running replica

**Found by** the independent test of the operator's tools at c7adeaa, finds 14 and 12.

**Symptom.** With a copy of the configuration it retired the epoch, wrote the pin beside the copy, and the root exited. After SIGHUP had silently ignored a new `[backbone]`, it waited 30 minutes for joins.

**Cause.** The command inferred the setup of the replica from the file that it was given.

**Fix.** The replica states where it reads its pin, and whether it has a backbone. `resize`, `recover` and `join` compare the first before any change, and check the files that a restart needs. `resize` also compares the second. SIGHUP logs an error for an added backbone.

**Rejected.** Writing the pin wherever the replica says: under `sudo`, that lets the replica's user choose a file for the superuser to replace.

**Test.** `a_resize_is_refused_unless_the_replica_runs_with_its_configuration`.

**Cost.** These commands refuse a running replica of an earlier release.
