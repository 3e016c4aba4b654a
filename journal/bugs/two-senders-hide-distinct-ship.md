# Two senders on one feed hid a distinct ship

**Found by** the independent test of clients and connectors.

**Symptom.** Each sender tracked another anchored ship, 600 m apart in range at 35 km. One was absent from 40 of 40 pictures.

**Cause.** The gate was a circle, so the cross-range error also applied in range.

**Fix.** Ships must also fit an ellipse, which is 355 m in range with the default errors. Aircraft keep the circle, because slant
range and latency displace them in range. On real processes the ship is now in 40 of 40 pictures.

**Test.** `distant_ships_of_two_senders_are_resolved_in_range`.

**Tried.** An ellipse of 203 m. With a range bias of 300 m between the senders it listed a shared ship twice in 121,162 of 145,222 samples,
against 377 for the circle and 25 now. Nothing estimates the bias between the senders of one feed.

**Cost.** A range bias of over 355 m now doubles distant ships, as it always did near ones.

**Open.** Two ships within the gates, each held by another sender only, are one track. The finder saw two separate nodes merge
ships 350 m apart at 20 km too. The expected failure is `distinct_ships_within_the_gates_of_two_senders_are_both_listed`.
