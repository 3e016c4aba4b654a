# On a slow route, a radar took itself for cut off twice a cycle

**Found by** an independent test with 4 hops of 150 ms. The radar was shown as watching while its tracks stayed stale, and its clients got only partial pictures.

**Cause.** The age limits of a candidacy allowed 35 ms for each hop, whatever its delay. Confirmations arrived almost expired, so the radar changed between its own partition and the global sink. Its requests reached the root, and its reports its own merge.

**Fix.** A node measures how old the confirmations of the global candidacy are on arrival. Twice the excess of the least of the last four over 300 ms extends its limits.

| line | before | after |
|---|---|---|
| 5 hops of 150 ms, seed 1 | the last radar bypasses the heads in 29 of 30 cycles | in none; 11 of 12 seeds keep every promise |
| 20 hops of 35 ms, seeds 1 to 12 | violations until the last cycles on most seeds | only in the first 17 cycles |

**Test.** `slow_route`.

**Wrong attempt.** The allowance also postponed the requests for a confirmation. Ages then rose with it, and `lossy_radar_line` missed targets on 7 of 24 seeds, against 1.

**Cost.** Behind such a route, a partition is elected later by that allowance. The candidacy of a partition root has none.
