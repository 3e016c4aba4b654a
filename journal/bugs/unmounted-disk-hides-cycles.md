# A replica saved into the mount point of its unmounted disk

**Found by** the independent test of storage at c7adeaa, find 13.

**Symptom.** After the disk had returned, 47 of 81 served cycles lay beneath the mount point.

**Cause.** After a failed append the log is written anew, which created the directories again.

**Fix.** The replica pins its archive directory, as the commands did. An absent directory is no `NotFound`, which would drop intact segments from the catalog.

**Test.** `a_replica_saves_nothing_while_its_archive_is_detached`, `a_file_of_a_detached_directory_does_not_count_as_deleted`.

**Cost.** Four `stat` calls for each file operation. A directory that was deleted or exchanged needs a restart.
