# A restore with a read error counted as finished

**Found by** the independent operator test.

**Symptom.** After one transient read error, `restore` exited 1. A repetition was refused with "already holds an archive", and the replica started without the cycles of that file.

**Cause.** The copy treated an unreadable file like a damaged one, which no repetition improves, and removed the marker `restoring`.

**Fix.** A read error in the backup fails the restore with exit code 2, names the file, and leaves the marker. `backup` still skips and reports such a file, because it can always be repeated.

**Rejected.** Keeping the marker after every incomplete restore would make a damaged backup unusable.

**Test.** `a_restore_with_a_read_error_can_be_repeated_and_no_replica_starts_on_it`.

**Cost.** If the error is permanent, the operator restores from a copy of the backup without that file.
