# An interrupted `export` left a truncated file

**Found by** the independent client test.

**Symptom.** After Ctrl-C, the first kilobytes stood under the final name, and blocked the next attempt.

**Cause.** The file was written in place, and removed only on an error return.

**First fix.** It was written under a temporary name, synced and renamed. SIGINT and SIGTERM removed the temporary
file, and any other signal left it.

**Fix.** The file has no name until it is complete and synced. A file system without `O_TMPFILE` cannot link such a file,
so there it is copied by the first method. That needs twice the space, and a SIGKILL during that copy leaves the hidden file.

**Tests.** `an_interrupted_export_leaves_no_file`, `a_killed_export_leaves_no_file`, `a_copy_is_complete_and_overwrites_nothing`.
