# A redundant row deferred the only data of a track

**Found by** a trace of the tracks that were missing when a cycle of `reference` closed.

**Symptom.** In about two of the cycles 4 to 12 of each run, one to five tracks got no data. The picture waited for them until its
deadline: 114 and 156 ms simulated, and 181 ms on real processes, where the last report had arrived by 85.

**Cause.** The head's uplink defers the tentative rows of a track that has confirmed data, and took any row without a track number
for such data. But the root does not use the row of a single redundant source, and it holds deferred rows until the cycle has closed.
A track whose responsible sources were all tentative therefore stayed stale. The uplink also dropped the `Coasting` absence of such a track.
The combiner had made [the same mistake](../closing-a-cycle.md#tracks-that-never-arrive), and only its copy had been fixed.

**Fix.** The uplink asks the combiner whether the label has been refreshed.

**Test.** `a_single_redundant_source_defers_no_tentative_row`. In 22 simulated cycles on each of five seeds, 10 cycles closed without
one to five tracks before, and 2 afterwards.
