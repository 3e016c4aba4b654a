# `root resize` left saved cycles behind after a cut

**Found by** the independent test of storage at c7adeaa, find 12.

**Symptom.** The station was cut off for 80 s while the command waited for joins. It exited 0, and only the leaving stations had over 60 saved cycles.

**Cause.** It tested the history once, before a wait of up to 30 minutes.

**Fix.** The replica states which others may hold history that it lacks. The command tests that before each submission of the retirement, and again before the branch.

**Test.** `a_resize_fetches_the_cycles_that_it_missed_while_it_waited_for_joins`, `a_resize_does_not_leave_behind_history_that_only_a_dead_member_holds`.

**Cost.** A gap that opens just before the retirement is filled while nothing is saved.
