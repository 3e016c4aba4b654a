# A failed write left outdated known errors on a radar's disk

**Found by** the independent test of the last six fixes after c7adeaa, find 6.

**Symptom.** `known_errors` was unwritable while a correction was removed. After a later restart in a partition, the radar applied that again, and its tracks lay 2.8 km off.

**Cause.** The file was written only after a change.

**Fix.** A failed write is repeated every 10 s.

**Test.** `a_failed_write_is_repeated`.
