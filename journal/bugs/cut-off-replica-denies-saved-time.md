# A cut-off replica denied a saved time

**Found by** the independent test of clients and connectors.

**Symptom.** A replica was cut off while all clocks were an hour ahead. After their correction it answered `cycle: null`
for a time that the majority had saved, and `export` exited 0 with 11 of 26 rows.

**Cause.** Both took a later `time` in the replica's own archive as proof that no earlier one can follow. That holds only for cycles.

**Fix.** Every `cycle: null` is confirmed with the majority. So is an export up to a time, unless the replica has all of its times.

**Tests.** `a_replica_without_a_majority_denies_no_time`, `an_export_of_times_that_a_replica_lacks_needs_the_majority`.

**Cost.** A replica cannot tell an outage from a forward step. So without a majority a time in any gap gets 503,
and an export across a gap needs a cycle as `--to`.

**Still open.** If the cut lasts until the true time reaches the wrong pictures, the replica gives those, and the majority
the later ones (`gives_no_cycle_of_a_wrong_clock`). Only a confirmation of every lookup would prevent that.
It was rejected, because it ends replay without a majority.
