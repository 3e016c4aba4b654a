# After a long outage of the root majority, targets were duplicated or swapped their IDs

**Found by** a rerun of an earlier regression scenario: 59 radars and 1,600 targets, 500 of them in a lane of 6 by 2 km. Two of three roots are down for 200 s.

**Cause of the doubles.** A radar ended a source in the outage and restarted it, and then reused the old number in the cycle in which the
roots returned. The report of that reuse preceded the request with the ends, so the root dated the end to that cycle. The restart then
seemed to have overlapped the old source for minutes, which costs 25 nats, and left its track at its next test for up to 10 cycles.
All 3 traced doubles had this cause.

**Fix.** If a report ends a source after a gap in its radar's requests, an overlap counts only up to the last request.

**Cause of the swaps.** The last saved picture had mixed the sources of two close ships, which then parted. At the root, a head's fused
input counted as one measurement, whatever its number of sources. Two wrongly bound sources therefore excluded the other 12 as an outlier.
If another head had fused those two, the order of arrival decided. For one picture, both IDs were shown on the wrong ship, 1.1 km off.

**Fix.** The most precise fused input stands for all sources without an input of their own, and a minority no longer excludes it.

| seeds that fail | before | after |
|---|---|---|
| 15 radars and one lane, seeds 1 to 60: `double` | 4 | 0 |
| the same: `id_moved` | 1 | 0 |

Seeds 1 to 15 of the large scenario now have neither kind. Seed 2 has a false merge in the partial picture, as it had before.

**Wrong guesses.** The recognition of long stale tracks by position was suspected, and has no part in any traced case. A first fix of the swaps
covered only single sources against a fused input, and left the swap of the large scenario.

**Not done.** The global scope still ignores that a partition has unmixed the sources, and finds that itself within two cycles. Following the
partition's labels would also follow a partition that has swapped two IDs.

**Tests.** `outages::` in `label_exchange`, `reused_number_after_root_outage` and `mixed_sources_after_root_outage`.
