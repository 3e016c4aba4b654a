# A jammed only head kept its zone, and the fallback head failed beside it

**Found by** the seeds of `all_heads_unreachable_1`, a quarter of which broke `balance`, and by the independent trace of failing search seeds, section 3.

| wrong assumption | effect | fix | test |
|---|---|---|---|
| A jammed coordinator gets too few reports to name a successor. The only head needs none but its own | It withdrew its record, and no other head could take over. The zone lasted until its timeouts, and a new one started 8 cycles after the jam | The only head hands over, and does not doubt the fall of its load | `a_jammed_only_head_hands_its_zone_over_within_two_cycles` |
| A radar with a load is a head of another zone | A new zone never chose the fallback head, so both were heads in its first cycle | In a network of one head, a new zone prefers it | sweeps only |
| One missing receipt shows that the fallback head has failed | The replica combined that report, and all later ones of the cycle | It sends the report again, waits for the round trip, and never combines one for a head that has confirmed another | `a_fallback_head_that_confirms_reports`, `a_distant_fallback_head` |
| A route has a next hop | That of a withdrawn advertisement has none, and hid the reverse path to the fallback head | Such a route is skipped | `fallback_head_with_stale_route` |
| A radar that has returned has another sink | It dropped its own report while it was still its own sink | It keeps the report then | `own_report_after_return` |

Seeds that break `balance`, with all fixes together:

| scenario | before | after |
|---|---|---|
| `all_heads_unreachable_1`, seeds 1 to 54, without failure notices | 12 | 2 |
| `resigned_only_head`, seeds 1 to 24 | 6 | 1 |

**Cost.** If the fallback head is deaf too, the replica combines its reports 150 ms later.

**Open.** While the only head is jammed, no connected head has a load. One [row that the root takes from a request](late-restart-loses-its-id.md) is then over 1% of the tracks.
