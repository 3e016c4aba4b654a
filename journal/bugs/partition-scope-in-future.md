# After one boot with a clock ahead, a radar kept ghosts in every later partition

**Found by** the independent record check. `partition.since` was an hour in the future, so the partition counted as starting and ended no track with sources outside it.

**Cause.** Each `since` had to exceed the last one, which came from the unconfirmed clock.

**Fix.** A node remembers the values that it has used, and takes the first free one from the present cycle on. It withdraws its candidacy when its unconfirmed time steps.

**Test.** `a_scope_does_not_start_in_the_future_after_a_boot_with_a_clock_ahead`.

**Cost.** None.
