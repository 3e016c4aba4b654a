# An open stream of a replica changes history without a reset (open)

**Found by** the independent review of the fixes.

**Symptom.** The two sides of a `root recover` met. An open stream of a left-out replica, and `watch`, lost 3 tracks without an end or a `reset`, in 5 of 5 runs.

**Cause**, from the code. `abandon_saved_pictures` runs only after the archive is set aside. Before that, the replica can pull the other side's pictures. Its first request has no base, since `Subscriber` knows only pulled pictures, so the sink compares no checksum.

**Options, not tried.** A reset on every first pull would also reset streams in ordinary failovers. The last saved picture could be the base of the first request, but that changes the traffic of failovers, and the sink compares only its 8 most recent pictures.

**Test.** `a_replica_that_pulls_another_history_resets_its_streams`, an expected failure.
