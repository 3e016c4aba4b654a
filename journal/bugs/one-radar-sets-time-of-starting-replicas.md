# One radar set the time of starting replicas

**Found by** the independent test of the clock fixes. A radar's virtual machine was paused for 30 s while the replicas were down. They then saved five pictures with a `time` 30 s old, and ages stayed 30 s too small.

**Cause.** A starting replica took any difference between a radar's confirmed time and the majority's clocks for a step of those clocks. It held the radar's time for 4 s, and counted the difference as skipped.

**Fix.** It assumes a forward step only if a running replica has the earlier time, or a radar's wall clock shows it. That left 50 ms before the first time probe in which the replica offered the global picture. It now waits for the clocks of a majority if its own does not show the time.

**Test.** `starting_replicas_do_not_hold_a_confirmed_time_that_no_clock_shows`.

**Second fix.** If the radar's wall clock is equally behind, the replicas see the same as in [a brief error of their own clocks](restart-follows-brief-clock-error.md). Earlier attempts chose between the two times. The replicas now save neither until their clocks return, or have kept their time for 4 s. A difference of up to 2 s is followed at once, because a return from it is harmless. The test is `starting_replicas_do_not_hold_the_time_of_a_radar_whose_clock_is_behind`, and `replicas_that_restart_with_clocks_ahead_keep_the_track_ids` covers a lasting error.

**Cost.** Replicas that all restart in a brief forward error follow it, if no radar near them has a right clock. If one has, their first global picture comes up to 4 s later.
