# A step of the network time repeated a radar's report

**Found by** the simulated clock tests. Radars rejoined after the cycles had advanced by an hour, and the head loads of that second summed to 179 for 120 tracks.

**Cause.** The feed took the new cycle number for a new cycle whose list was overdue, and reported the list of that second again.

**Fix.** After a step, a list that is of the current second and has been reported is not repeated. A new list is still reported at once.

**Test.** `clock_error_during_partition`, which failed on its first seed, and now shows no such failure in 120 seeds.

**Cost.** The first report with the new cycles comes up to 1 s later.

**Open.** Radars that resume from a suspend resend reports that the head already has, as unconfirmed. That shows in 6 of 40 seeds, and in none with a plain pause. The expected failure is `suspended_radars`.
