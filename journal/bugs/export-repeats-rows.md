# `export` wrote rows twice for two IDs that had merged

**Found by** the independent client test.

**Symptom.** With `--id A --id B`, each row after the merge of B into A appeared twice.

**Cause.** Each ID is followed through merges by itself.

**Fix.** The command keeps the set of the cycles and tracks that it has written.

**Test.** `watch_status_and_export_agree_about_a_running_network` selects one track twice.
