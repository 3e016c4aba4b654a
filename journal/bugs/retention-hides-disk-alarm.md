# A retention limit hid the alarm of a filling disk

**Found by** the independent test of the operator's tools.

**Symptom.** After a busy period and a quiet hour, all 42 runs of `status` exited 0 until the disk was full.

**Cause.** The estimate asked only whether a whole retention period at the present growth fits the disk. That counted the bytes of the busy period as free, although they expired only later.

**Fix.** The estimate goes through the segments from the oldest, and counts one as free only if it expires before the disk is full. `disk_full_in_days` includes those segments.

**Test.** `bytes_count_as_free_only_once_they_have_expired`.
