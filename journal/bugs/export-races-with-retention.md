# `export` exited 0 with holes while retention deleted

**Found by** the independent operator test.

**Symptom.** A lower retention limit during an export left out 3,058 of 5,997 cycles, without a message.

**Cause.** Each absent cycle was taken as one that was never saved.

**Fix.** After an absent cycle, and after each part of a track, the export fails if the history now begins later.

**Test.** `an_export_fails_if_retention_deletes_its_cycles_meanwhile`.
