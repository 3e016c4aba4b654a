# `root resize` continued from a damaged segment

**Found by** the independent test of the fixes of the root commands, find 1.

**Symptom.** After bits flipped in a segment on its station, a resize from 1, 2, 3 to 1, 4, 5 exited 0. No new member had 31 of 61 cycles, which 2 and 3 held intact.

**Cause.** A running replica notices damage only when it reads a segment. The check after its restart found it, but no refill crosses epochs.

**Fix.** `resize` and `recover` read all sealed segments first if they leave out a reachable replica, and refuse on damage. That costs one pass over the archive, while the tier saves on. The replica is not restarted for the operator, since that can end a bare majority.

**Test.** `no_epoch_begins_from_undetected_damage_that_a_departing_replica_can_repair`. The seeded test had restarted each damaged station.

**The first fix was incomplete,** as an independent test found: a damaged open log that was sealed while `resize` awaited `root join` passed both checks. `resize` now verifies the segments that are new since its first pass, before and after the retirement (`a_resize_detects_a_damaged_log_that_is_sealed_while_it_awaits_joins`). A second full pass would have run while nothing is saved.
