# A congested relay starved the farthest radars, and their ends came late (partly fixed)

**Found by** the independent test of the limits at c7adeaa, as ghosts for 17 s after the surge of `overload`. Traced by logging each request and reply.

**Symptom.** 117 radars completed no exchange for over 5 s, and some none for 30 s.

| cause | fix | test |
|---|---|---|
| Urgent requests fill one queue at a relay, and those from afar expire in it | Claims are half of those bytes. A radar whose round trip exceeds 0.9 s sends at most 30 | `a_congested_route_limits_the_claims` |
| A reply that followed the next request counted as a loss, and made the next reply obsolete | Such replies are applied | `replies_that_follow_the_next_request` |
| Lost requests of 100 bytes shrank the page to 800 events, so 1,500 ends took three round trips | Only the loss of a page of several frames shrinks it. A whole page replaces a continuation | `the_loss_of_short_requests` |
| A late end began the 5 cycles of a resumption again | Behind a saturated route it leaves 1 to 4 | `whose_end_is_delayed_by_congestion` |

**Wrong guess.** That the root drops requests which are over 2 cycles old. None lived that long. See [late-rows.md](../late-rows.md#doubtful-ids-and-congested-routes) for the figures.

**Cost.** A crowd on a slow shared channel lists its last sources about 2 cycles later.
