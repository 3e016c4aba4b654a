# The root merge added a head to a small network, or combined its reports itself

**Found by** the fault search, as `head_overloaded`, `headless_tracks` and `loads_unaccounted` for one to four cycles.
The changes to the zones were the suspects. But every seed below failed in the detours of the root merge, which they had not touched.

| wrong assumption | seeds | fix | test |
|---|---|---|---|
| A head that was silent for a cycle is dead. One whose outage has ended is first heard 30 ms into the next | 700,484 | Under 20 heads, its reports wait 90 ms too | `the_only_head_keeps_its_reports_after_an_outage_of_one_cycle` |
| One lost receipt shows that the only head has failed. A fallback head with one overdue track then stood beside it | 700,112, 700,436, 810,388 | The only head keeps overdue reports as it keeps others. A fallback head does not count as a second one | `overdue_tracks_make_no_second_head_beside_the_only_working_one`, `detour_to_jammed_head` |
| Any radar whose report arrives can receive. The fallback head was the head that had just resigned as impaired | 700,021 | It ranks last | `a_head_that_has_resigned_is_not_the_fallback_head` |
| A fallback head confirms each report within 150 ms. On a shared channel they queue, and the replica combined them a second time | 800,172 | Each receipt restarts the timeout | `a_fallback_head_that_confirms_reports_one_after_another_does_not_time_out` |

The last fix took the scenario of 800,172, on 30 seeds, from 71 cycles with `headless_tracks` to 28. The first two gave no measurable gain on
270 seeds of three small networks without faults, where 3 failed before and 2 after.

Of 600 search seeds from 800,000, `head_overloaded` went from 3 to 1, `headless_tracks` from 2 to 1, and `loads_unaccounted` from 1 to 3.
581 seeds passed before and 578 after. Other fixes and a stricter checker landed between the two builds, and most runs were redrawn.

**Cost.** Among fewer than 20 heads, the tracks of a dead head reach their substitute 90 ms later, until it is replaced.

**Open** (`jammed_only_head`). If the first receipt of the fallback head takes over 150 ms, the replica still combines the reports, because
their tracks would otherwise grow too old. `detour_to_jammed_head` shows that on 8 of 100 other seeds. A head whose receipts take over 90 ms
after its outage still loses its range for a cycle (800,454).
Seed 700,021 now breaks `head_overloaded` in cycle 20 instead (`a_small_network_keeps_balance_after_its_only_head_resigns`), which was not traced.

Seed 700,484 shows the open case too since the source log changed its timing: its head elects itself partition root just as
the link returns. That scenario fails 2 of 300 seeds, as it does at 4375386, there by `loads_unaccounted` both times. Its test is an expected
failure, beside the budget `briefly_cut_only_head` with the counts of violations of 4375386. Waiting 200 ms for the receipts of a head that has
reported in this cycle did not help. The head exchanges messages with the leader from 18 ms into the cycle, but only a hello renews the global
candidacy, and that arrives at 265 ms.
