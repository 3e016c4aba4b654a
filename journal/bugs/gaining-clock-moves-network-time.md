# One clock that gained out of contact moved the network's time

**Found by** the independent record check. A radar's clock was slewed while it was cut off for 18 s. Five or six saved pictures then came 1.5 s early, with aircraft 320 to 360 m off. It was a regression of [the fix for suspends](suspend-moves-network-time.md).

**Cause.** A frame that is earlier than the bounds allow was taken for proof that the local clock had stood still. The peer's clock may have gained instead. Every replica stepped, and then held that time for 4 s against its own majority.

**Fix.**

- A node catches up only as far as its wall clock shows the suspension, unless it is a radar and the peer is its time source.
- A replica samples the other replicas at once, and takes no peer's later cycles until a majority has answered, or for 1 s.
- It does not hold a step if another replica already has the majority's time. That corrects a replica whose own clock gained.

Requiring two peers was rejected, because a whole partition can gain together.

**Test.** `one_node_whose_clocks_gain_or_lose_out_of_contact_moves_no_time`. On real processes, the three cases of the find now give no early picture and errors of at most 34 m. With the slew on a replica, no track is stale. In 40 seeds with six suspends each, only `loads_unaccounted` shows: in 5 before, and in 6 after.

**Cost.** One more probe between replicas for each such frame. A gain of over 2 s still raises the cycle offset, because that node's clients have had those cycles.
