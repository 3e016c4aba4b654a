# A client that came from a cut-off, off-duty radar got no reset

**Found by** the independent check of recorded requests.

**Symptom.** Without `after_scope`, the partition's tracks left the picture without an end or a reset.

**Cause.** Only a silent radar on duty counted as a possible partition.

**Fix.** Every silent radar counts, also a retired one.

**Test.** `a_silent_radar_may_serve_a_partition_also_while_it_is_off_duty`.

**Cost.** With such a radar in the roster, each change of node without `after_scope` is a reset. It lists every end.
