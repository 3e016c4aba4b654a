# `backup` and `restore` exited 0 after a disk was unmounted

**Found by** the independent regression test.

**Symptom.** With the source or the destination unmounted during the copy, the command exited 0 with 1 of 3 segments. After a transient `ENOENT` on a directory of the backup, `restore` exited 1. In both cases a second `restore` was refused, and the replica could start.

**Cause.** Two wrong assumptions: that a path names the same directory throughout a copy, and that a directory which cannot be found is empty. A vanished file restarted the copy, which then copied an empty mount point without an error.

**Fix.**

- The commands keep both directories open, and compare device and inode before and after each operation. A subdirectory is absent only if its parent does not list it.
- A restarted backup needs a source whose committed log is at least as long as before. That also covers an archive that is quarantined.
- A restore does not restart. Before it finishes with cycles missing, it lists the backup again.
- At the end, every verified file must still be in the destination. The first version still restarted a backup when a written file vanished; the test showed that this hides an unmount of a subdirectory.

**Rejected.** Checking for an archive on each attempt misses the destination, a brief unmount, and an archive that is quarantined. A strict listing for all users would change how a replica starts.

**Tests.** In `crates/archive/tests/files/backups.rs`, `a_copy_from_an_unmounted_source_fails_and_can_be_repeated` and the four after it.

**Cost.** Four `stat` calls for each operation, and one more listing. A plain `umount` answers "busy" during a copy.
