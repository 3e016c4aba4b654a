# An interrupted `export` left a truncated file

**Found by** the independent client test.

**Symptom.** After Ctrl-C, the first kilobytes stood under the final name, and blocked the next attempt.

**Cause.** The file was written in place, and removed only on an error return.

**Fix.** It is written under a temporary name, synced and renamed. SIGINT and SIGTERM remove the temporary
file. `O_TMPFILE` would also cover SIGKILL, but not every file system has it.

**Test.** `an_interrupted_export_leaves_no_file`.
