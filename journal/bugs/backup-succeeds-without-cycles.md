# `backup` exited 0 with cycles missing

**Found by** the independent operator test, in four ways.

| Symptom | Cause | Fix |
|---|---|---|
| A damaged segment stayed in the backup after the replica had repaired it | Files were skipped by name | Each run verifies the destination, and copies what its intact files do not cover |
| The cycles behind damage in the log were dropped | Any invalid tail counted as a running write | Only an unfinished last record does, and none in a backup |
| A replica that was refilling gave a backup with a hole | Nothing looked for gaps | The command names the missing cycles and exits 1 |
| After a restore, a backup into an earlier directory omitted some cycles and deleted others | Equal indexes were taken for equal entries | The last common entry is compared, or else the lineages. A fork is refused before any write |

An earlier log of the destination is sealed into its history unless other files hold its entries.

**Wrong guess.** A record that reaches beyond the file seemed to prove a running write. The test that inverts each byte showed that a damaged length looks the same. A commit mark in or behind that record tells them apart.

**Tests.** `crates/archive/tests/files/backups.rs`.

**Cost.** A repeated backup reads the whole destination. It still writes only what is new.
