# A restore after wrong clocks lowers the cycles although radars run

**Found by** the independent restore test.

**Symptom.** The disks are lost while the clocks are an hour ahead, or a radar restarts with a wrong clock. The restored tier has an offset of 0, and a running `watch` gets no picture, in 2 of 2 runs each.

**Cause.** Not traced.

**Open.** No fix was tried.

**Test.** `a_restore_after_a_loss_with_clocks_ahead_keeps_the_cycles_increasing`, an expected failure for the first case.
