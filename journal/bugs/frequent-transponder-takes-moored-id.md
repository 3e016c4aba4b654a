# A boat alongside takes the ID of a moored ship (open)

**Found by** the independent test of the [fix for vessels with one echo](vessels-with-one-echo-exchange-ids.md), in 24 of 24 pairs, also before that fix. A boat without an echo lay 30 m from a moored ship for 60 s, and had the ship's ID and mark for about as long.

**Cause.** Both fixes fit the radar track. The ship's is up to 180 s old, and the boat's fresh one exceeds its score by more than the margin.

**Failed attempt.** If a transponder with its own track never displaces one that fits, none of 12 IDs moves. But a wrong binding then lasts too. On real processes, one run each:

| case | track pictures with a wrong name | wrong at the end |
|---|---|---|
| the only echo passes to the other vessel | 562, with the attempt 2,053 | 2, then 16 |
| the second echo starts late | 53, then 418 | 1, then 6 |

**Test.** The expected failure `a_moored_ship_keeps_its_id_beside_a_boat_that_reports_more_often`.
