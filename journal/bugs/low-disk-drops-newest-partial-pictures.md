# A nearly full disk dropped the newest partial pictures

**Found by** the independent test of storage at c7adeaa, find 6.

**Symptom.** Under 64 MB of free disk a radar kept its old pictures and recorded nothing.

**Cause.** The test of the free space refused the write, and only `spool_limit_mb` deleted.

**Fix.** The radar deletes its oldest segment, and writes as many bytes as that had. Deleting until 64 MB are free would empty the spool if another file had filled the disk. A root deletes nothing, because its segments are confirmed.

**Test.** `a_radar_with_little_free_space_exchanges_its_oldest_pictures_for_new_ones`.

**Cost.** None.
