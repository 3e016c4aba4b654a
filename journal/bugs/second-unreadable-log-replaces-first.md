# A second start with an unreadable log destroyed the first one

**Found by** the independent test of the root tier's fixes.

**Symptom.** After two starts of all replicas with read errors in `log/`, the last 12 saved cycles were on no disk.

**Cause.** The first start kept the log under another name and wrote an empty log of the same name. The second start renamed that onto the kept file.

**Fix.** A kept log gets a name that is unused. All kept logs are ranked with one term, so the longest continues.

**Test.** `a_log_survives_repeated_starts_that_cannot_read_it`.

**Cost.** One small file for each such start.
