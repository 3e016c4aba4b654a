# `root retention` failed on a full XFS

**Found by** the independent operator test.

**Symptom.** After a start on a full XFS or a read-only disk, the `root` commands found "no running replica", also once the disk was repaired. Without a restart, and with nothing to delete, `retention` exited 2 after 60 s.

**Cause.** The assumption that an empty file needs no space, which holds on ext4 and tmpfs. Neither `admin.sock` nor the file of the pending limit could be created.

**Fix.** Without the file, the root listens on an abstract socket, named after the device and inode of its data directory. That has no file mode, so each end checks the user of the other. The file of the pending limit is created at a start, and from then on only renamed.

The first version moved that file with an abandoned archive. The independent test of this fix showed that a restart during the move then split the archive over two directories. The file now stays: `a_restart_while_the_archive_is_set_aside_keeps_it_in_one_directory`.

**Rejected.** Retrying the bind helps only after space was added, and `retention` is what makes space.

**Tests.** `a_root_that_cannot_create_its_socket_file_takes_commands` and `a_pending_limit_is_stored_on_a_disk_that_creates_no_file`.

**Limits.** The abstract socket needs the command in the root's network namespace. A disk that has been full since before this release's first start has no file to rename.
