# An open stream of a replica changed history without a reset

**Found by** the independent review of the fixes.

**Symptom.** The two sides of a `root recover` met. An open stream of a left-out replica, and `watch`, lost 3 tracks without an end or a `reset`, in 5 of 5 runs.

**Cause.** `abandon_saved_pictures` ran only after the archive was quarantined. Before that, the replica pulls the other side's pictures. Its first request has no base, so the sink compares no checksum.

**Fix.** It also runs as soon as the replica hears that its history is abandoned. A node can change history without hearing that, as a radar does across a partition. So a node also abandons its global pictures if a whole one lacks a track of the previous one without an end. That comparison is omitted between two pictures of the own replica.

**Rejected.** A reset on every first pull would also reset streams in ordinary failovers. With the last saved picture as the base of the first request, the sink compares only its 8 most recent pictures.

**Tests.** `a_replica_that_a_recovery_has_left_out_resets_its_streams_when_the_sides_meet`, `a_replica_that_loses_its_saved_pictures_while_it_runs_resets_its_streams` and `a_replica_that_pulls_another_history_resets_its_streams`. The last now passes its reply to `Pictures`, as a node does, and not to the `Subscriber` within.

**Cost.** One lookup for each track of a pulled picture.
