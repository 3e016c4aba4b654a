# One failed sync stopped the recording of partitions

**Found by** the independent test of storage at c7adeaa, find 10.

**Symptom.** After one EIO no picture was recorded until a restart.

**Cause.** The rename of the open segment succeeded and its sync failed. Each later seal looked for the old name.

**Fix.** The recorder keeps the bytes of the open segment. After a failed seal it writes them again, and does not extend them.

**Test.** `recording_continues_after_failed_syncs`.

**Cost.** About 2 MiB of memory while a node records.
