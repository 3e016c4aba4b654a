# `sudo trackmesh root restore` left an archive that the replica could not open

**Found by** the independent test of the operator's tools at c7adeaa, find 9.

**Symptom.** Exit code 0, and "Permission denied" at each start.

**Cause.** The files belonged to the superuser, whom the pin needs. `root init` had the same fault.

**Fix.** Both give their files to the owner of the data directory, `restore` also after a failure. They refuse a third user.

**Test.** `a_restore_leaves_its_files_to_the_owner_of_the_data_directory`, which can fail only when the superuser runs it.
