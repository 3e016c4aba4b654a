# A read error hid history until a restart, or prevented every start

**Found by** the independent storage test.

**Symptom.** After 3 s of read errors, a single replica refused an intact minute until it was restarted. A replica with a bad sector in its log exited at each start. One whose history was deleted under it went on reporting `history_complete`.

**Cause.** The check dropped an unreadable segment from the catalog for good. The start passed on any error. Nothing looked at the directory after the start.

**Fix.** An unreadable segment counts as a gap, and is read again with a doubling pause until it works or has been refilled. Each idle step of maintenance compares one directory with the catalog.

An unreadable log counts as a [lost disk](read-error-drops-log.md) if the configuration names other replicas and the newest history can be read. A single replica still refuses to start: its log is the only copy and the error may pass, so starting would turn lost time into lost cycles.

**Tests.** `crates/archive/tests/files/gaps.rs`, and `an_archive_that_is_emptied_under_a_running_replica_is_refilled`.

**Cost.** One listing of up to about 1,100 files for each step, which is once a second while there is no gap.
