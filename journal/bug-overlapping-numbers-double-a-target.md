# A target that a radar lists under two numbers stands twice for 11 pictures

**Found by** the independent test of the association fixes. It is open, and has no test yet.

**Trigger.** Two radars hold a boat. One renumbers it, and lists both numbers for 2 cycles. Before, the double lasted 2 pictures.

**Likely cause.** `compute_reverse_holding_cost` applies `OVERLAP_COST` in both directions until the vacancy expires.

That cost stays, because without it a track break merged neighbours, which hid a target.
