# A step of the network time repeated a radar's report

**Found by** the simulated clock tests. Radars rejoined after the cycles had advanced by an hour, and the head loads of that second summed to 179 for 120 tracks.

**Cause.** The feed took the new cycle number for a new cycle whose list was overdue, and reported the list of that second again.

**Fix.** After a step, a list that is of the current second and has been reported is not repeated. A new list is still reported at once.

**Test.** `clock_error_during_partition`, which failed on its first seed, and now shows no such failure in 120 seeds.

**Cost.** The first report with the new cycles comes up to 1 s later.

**After a suspend**, the network time of a radar went back by 2 s and forth again within one cycle. The feed remembered only its last reported cycle, and reported a list twice for the same one. It now remembers each cycle of the held list. The first guess, a resend of unconfirmed reports, was wrong. The tests are `a_network_time_that_steps_back_and_forth_repeats_no_report` and `suspended_radars_repeat_no_reports`. A new list could still be reported for the cycle that the time had stepped back from, on 1 seed of 120, so the feed remembers that one too. Why the time steps back was not traced.

**Again**, after a longer report changed the timing: on 3 of 600 seeds, and on 1 at c7adeaa, a new list was reported for the cycle before the last. The memory had grown case by case. A confirmed time may step back by 2 s, so the feed now remembers its last three cycles, whatever the list, and nothing else. The test is `a_new_list_is_not_reported_for_a_cycle_that_the_network_time_returns_to`. A radar whose time steps back is silent until it has passed those cycles.
